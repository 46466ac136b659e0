# The chat page read a PDF layer that was switched off

- **Found by.** An independent tester of the documents (a model).
- **How it showed.** The dose of a former label reached the model.
- **Cause.** PDF.js's text content ignores optional content.
- **Fix.** The reader executes the operators, and follows the document's default layers.
- **Cost.** See [one-document-reader.md](../one-document-reader.md).
- **Test.** `hidden-layer` in `tests/pages/test_pdf_text.py`.
