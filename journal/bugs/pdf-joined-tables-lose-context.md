# Two joined tables lost a header and changed a crop

- **Found by.** An independent tester of the document readers (a model), before the release of 0.6.0.
- **How it showed.** Two bordered tables side by side arrived as one. A passage then put the right table's rows under an ended crop, and a table that continued alone had no header on its next page.
- **Cause.** A regression: the join kept an empty column, but groups and repeated headers assume one table.
- **Fix.** The join is removed. Where both tables continue, or only the left one, the first rows of the next page get `[columns unclear]`; they had lost their headers silently.
- **Open.** An empty column before a column of text splits one table again (`empty-column-before-text`). A mark would hit every pair of tables side by side.
- **Cost.** That open case.
- **Test.** `test_neighbor_table_keeps_its_own_header_and_note` and `next-page-of-two-neighbor-tables` in `tests/pages/test_estimated_layouts.py`, and `Oil|L|~|Salt|kg` in `tests/pages/test_pdf_graphics.py`.
