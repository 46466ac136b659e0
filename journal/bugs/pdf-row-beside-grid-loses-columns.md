# A row without borders above or below a grid lost its columns

- **Found by.** An independent tester of the document readers (a model), before the release of 0.6.0.
- **How it showed.** `Beans | | 60 | 300`, typed below a bordered table, arrived as `Beans | 60 | 300`. `Irrigated` and `Rainfed` above one lost their columns, and `Organic only` above the last column read as the title.
- **Cause.** Such a row became a table of its own, which has no empty cells.
- **Fix.** It gets `[columns unclear]` if it adjoins the grid and has fewer cells: below with a value, above if it starts after the first column. A date, a form's line and a centered title get none.
- **Cost.** A needless mark for a note in the header's font above a later column, or for a line of cells with a number directly below a grid. None of the 543 earlier inputs has one.
- **Test.** `borderless-row-below-a-grid`, `borderless-heading-above-a-grid`, `borderless-headings-above-a-grid` and `title-and-date-around-a-grid` in `tests/pages/test_estimated_layouts.py`.
