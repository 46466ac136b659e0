# A caption became a part of one heading

- **Found by.** An independent tester of the document readers (a model), before the release of 0.6.0.
- **How it showed.** The second of two tables with horizontal rules arrived as `Product | Maize Dose | Days`.
- **Cause.** Within three lines of an earlier table, a close line above a row counts as the first line of one of its cells.
- **Fix.** The header gets `[rows unclear]` if that line is centered on the table.
- **Cost.** A needless mark if, after another table, only the middle heading has two lines.
- **Test.** `caption-after-another-table` in `tests/pages/test_estimated_layouts.py`.
