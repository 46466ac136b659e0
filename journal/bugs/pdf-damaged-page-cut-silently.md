# A damaged PDF page was cut short without a message

- **Found by.** An independent tester of the documents (a model).
- **How it showed.** After a zeroed sector, a page's dose arrived without its warning.
- **Cause.** Both parsers recover from errors, and PDF.js checks no checksum.
- **Fix.** Each compressed stream's Adler-32 is checked, and a stream that fails gives nothing. A run of zeros, and any warning that is not listed as harmless, marks the page.
- **Cost.** A file from a writer that computes a wrong checksum counts as damaged. A flipped bit in uncompressed data cannot be detected.
- **Test.** `zeroed-sector` and `wrong-checksum` in `tests/pages/test_pdf_text.py`.
