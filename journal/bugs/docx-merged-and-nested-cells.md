# Merged and nested DOCX cells lost or moved values

- **Found by.** An independent tester of the documents (a model), with files from LibreOffice.
- **How it showed.** A dose that spanned two products was missing for the second. A table in a cell moved a dose under the days, and the lines "1" and "200" of a cell became "1 200".
- **Cause.** The reader concatenated cells, and knew only `gridSpan`.
- **Fix.** `docx_tables.js` locates each cell on the table's grid and repeats a merged one. A nested table stays in its cell, and `;` separates numbers on two lines.
  Word adds a narrow grid column wherever two rows' borders are out of line. Repeating a cell into it would put a value under its neighbor's header, so such columns are left out, and a larger overlap is marked.
- **Cost.** A merged cell's text takes tokens in each of its rows and columns.
- **Test.** `merged-cells`, `lines-in-cells`, `uneven-borders`, `irregular-rows` and `tabbed-table` in `tests/pages/test_docx_text.py`.
