# `library add` served text that was cropped from a page

- **Found by.** An independent tester of the documents (a model).
- **How it showed.** A former dose outside the crop box preceded the visible one.
- **Cause.** `pdftotext` reports all painted text, whether or not it can be seen.
- **Fix.** The reader drops glyphs that are clipped, covered by an opaque rectangle, invisible or of the color of their background. Recognized text on a scan stays, and a number that is cut is marked.
- **Cost.** See [one-document-reader.md](../one-document-reader.md).
- **Test.** `cropped`, `covered`, `invisible`, `recognized-scan`, `thick-line` and `cut-off` in `tests/pages/test_pdf_text.py`.
