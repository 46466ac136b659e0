# Titles with a tab left their bordered tables

- **Found by.** An independent tester of the document readers (a model), before the release of 0.6.0.
- **How it showed.** Three lines such as `Farm: Kibo<tab>Date: 12 May 2026` arrived before all three tables, so Kibo's dose followed `Farm: Embu`.
- **Cause.** `listBlocks` joined lines of cells into one table without knowing the grids between them.
- **Fix.** A table without borders, and a row of several lines, end at a grid.
- **Failed attempt.** With only the first of these, the test showed two close titles as one row, `Farm: Kibo Farm: Meru`.
- **Cost.** One other sample changed: a name and a telephone number return to their position below a grid, where they get a needless `[columns unclear]`.
- **Test.** `test_title_with_a_tab_stays_above_its_grid` in `tests/pages/test_estimated_layouts.py`.
