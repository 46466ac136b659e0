# A PDF cell of several lines split its row

- **Found by.** The project's own manual, which stated it as a limit.
- **How it showed.** Values stood under another row or column.
- **Cause.** Each line was a row.
- **Fix.** Borders, the order of painting and the distances of lines join a cell's lines. `;` separates two numbers, a number that its cell may have broken is marked, and so are lines that cannot be assigned.
- **Cost.** See [one-document-reader.md](../one-document-reader.md).
- **Test.** The generated tables and the HTML cases in `tests/pages/test_pdf_text.py`.
