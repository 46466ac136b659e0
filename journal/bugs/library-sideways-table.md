# `library add` lost the rows and exponents of sideways text

- **Found by.** An independent tester of the documents (a model).
- **How it showed.** A landscape table became one word on each line.
- **Cause.** The command's reader assumed horizontal text, whereas the page's did not.
- **Fix.** Both use one reader, which lays out each direction of text in its own coordinates.
- **Cost.** See [one-document-reader.md](../one-document-reader.md).
- **Test.** The generated tables in `tests/pages/test_pdf_text.py` have four rotations.
