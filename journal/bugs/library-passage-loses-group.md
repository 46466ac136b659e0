# Rows under an empty group cell lost their group in later passages

- **Found by.** An independent tester of clients and documents (a model), as a lead.
- **How it showed.** A CSV file named each crop once. A later passage had `,,Oil,1` without a crop.
- **Cause.** A passage repeated only titles, headers and subheadings.
- **Fix.** It also repeats the rows that have text above its first row's leading empty cells.
- **Limits.** Rows that do not fit are [shortened](library-group-rows-do-not-fit.md).
- **Cost.** The repeated rows take room from a passage's 800 bytes, so such a table may need more passages. The time was not measured.
- **Test.** `SplitTableTest.RowUnderEmptyCellsKeepsTheRowsThatNameItsGroup`.
