# Tables with partial borders lost rows or columns

- **Found by.** An independent tester of the documents (a model), before the release of 0.6.0.
- **How it showed.** With Word's styles `Colorful Shading`, `Medium Grid 2` and `Medium List 2`, each row started with all crops, the crops followed the table, or a remark stood under the dose. There was no mark.
  Also, a dose beside the second line of the cell `Urea`, `DAP` read like one beside the first.
- **Cause.** The reader took the borders for the whole table, and a cell without inner borders for a merged one.
- **Fix.** Borders count as partial if text beside them is painted between their cells, or if a header stands directly on them. That table is then read by the positions of its text.
  Lines between which another cell was painted are not one cell. Items on the lines of a cell get `;`, and a value beside a later one marks its row.
- **Measured.** Three tables in each of the 100 styles of python-docx, exported by LibreOffice 7.4: 49 differed from their source without a mark before, and 3 afterwards. Those lack only the first heading, which `Colorful Shading Accent 3` does not show.
  In about 140 other PDFs, the text changed only within diagrams and formulas that were garbled before.
- **Wrong guess.** That a line which ends early always ends an item. In a row without vertical borders every line seems to, so the rule needs a cell of one column.
- **Cost.** A table with partial borders has the [limits of one without](pdf-layout-changes-meaning.md). A value beside a cell's first item is taken to apply to the row.
- **Test.** `test_graphics_keep_their_meaning`.
