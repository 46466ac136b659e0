# A title of two cells displaced a table's header

- **Found by.** An independent tester of the document readers (a model), before the release of 0.6.0.
- **How it showed.** Later passages had `Spray list | | Season 2026` in place of `Product | Dose | Days`. A regression: e2fd4116 kept the header.
- **Cause.** `alignWithGrid` gave an empty cell to any line above a grid that had one cell fewer, and the library recognizes a title by its having fewer cells.
- **Fix.** A line of two cells, or one with a label such as `Farm:`, is not padded.
- **Cost.** Two borderless headings above three columns lose the empty column without a mark, because they print like a title with a date. A title of three cells above four columns is still padded.
- **Test.** `test_title_of_two_cells_gets_no_column_of_its_grid`, and the expected failure `two-borderless-headings-above-three-columns`, in `tests/pages/test_estimated_layouts.py`.
