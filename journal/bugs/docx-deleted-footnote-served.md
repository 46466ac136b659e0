# A deleted DOCX footnote reached the model

- **Found by.** An independent tester of the documents (a model), with a file from LibreOffice.
- **How it showed.** The footnote of a sentence that a tracked change deleted read as valid. A deleted paragraph break split "15" into "1" and "5". By reading, headers that no page shows were included too.
- **Cause.** The reader printed every note, header and footer in the archive.
- **Fix.** It follows references from the shown text. Notes get their shown numbers instead of their identifiers, headers precede their section, and paragraphs join at a deleted break.
- **Cost.** A note's number does not restart with a page or a section, so that it names one note.
- **Test.** `notes` and `headers` in `tests/pages/test_docx_text.py`.
