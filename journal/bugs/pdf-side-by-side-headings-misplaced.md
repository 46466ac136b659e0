# Short columns and tables side by side lost their headings

- **Found by.** An independent tester of clients and documents (a model).
- **How it showed.** Two paragraphs under Maize and Beans became `Maize Use 120 kg ... | Beans` and a text box. Two tables followed the single line `Maize | Beans`.
- **Cause.** A column needed eight lines, because the cells of a table are painted in the same order.
- **Fix.** A column of any length counts if it and its neighbor each start with a heading, above a bordered table or above prose in another font. The 470 files of the earlier comparisons kept their text, apart from one page of formulas.
- **Limits.** Short columns whose headings have the font of their text are read as cells, which is [an open case](pdf-layout-changes-meaning.md#open-cases).
- **Cost.** Cells that start with a heading [left their table](pdf-neighbor-text-discards-grid.md) until that was fixed. The time was not measured.
- **Test.** `test_sections_side_by_side_keep_their_headings` in `tests/pages/test_pdf_flow.py`.
