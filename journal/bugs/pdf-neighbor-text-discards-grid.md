# Text near a table made the reader ignore its borders or its header

- **Found by.** An independent tester of the document readers' latest fixes (a model), before the release of 0.6.0.
- **How it showed.** Two tables side by side in a spreadsheet became one. A line `Farm: ... Date: ...` became a table's first row, and one note beside a table merged three rows. Cells that start with a bold line left their header `Coffee | Maize`.
- **Cause.** The rule for [partial borders](pdf-partial-borders-change-rows.md) took any text that is painted between the cells for a column, and any two texts above for a header. The rule for [sections side by side](pdf-side-by-side-headings-misplaced.md) ignored what is above them.
- **Fix.** Text within another grid on the same rows does not count. Notes to the right of fewer than half of the rows become a last column. A line of labels with values is no header, nor is an incomplete one above a complete one. Sections directly below a row of a table are its cells.
- **Limits.** A table without borders beside one with borders is still read as a part of it, which is [an open case](pdf-layout-changes-meaning.md#open-cases). A note beside the last row follows the table.
- **Cost.** The exemptions [hid some changes](documents-exemptions-hide-changes.md), and sections below a letterhead get a needless mark. The time was not measured.
- **Test.** The cases from `format_sheet` in `tests/pages/test_pdf_graphics.py`, and `test_cells_with_headings_stay_under_their_header`.
