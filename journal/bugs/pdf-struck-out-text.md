# Struck-out text and pictures of a PDF had no mark

- **Found by.** The project's own manual, which stated it as a limit.
- **How it showed.** A cancelled dose read as valid, and a table in a picture was missing.
- **Cause.** The readers saw only words.
- **Fix.** A line through the middle of glyphs, or a StrikeOut annotation, gives `[struck out: 5]`. An image or a drawing that is no background is marked, and so is a cross over a dose.
- **Cost.** A bulletin with photographs gets a notice.
- **Test.** `strike-annotation`, `picture`, the HTML cases and the generated tables in `tests/pages/test_pdf_text.py`.
