# A passage put a banned product under another crop

- **Found by.** An independent tester of the document readers' latest fixes (a model), before the release of 0.6.0.
- **How it showed.** In a table that names each crop once, a passage had rice's `,Lead,banned,none` below the row of beans. A crop whose first row had no number vanished after two more such rows.
- **Cause.** A row without numbers may be a header, so a passage repeats it. It then named no group, and was repeated before the rows that do.
- **Fix.** Every row may name a group, and repeated rows keep the order of the document. A row that is repeated after the end of its group brings the rows that name that group.
- **Rejected.** Dropping such a row at the end of its group would drop a second header with an empty first cell.
- **Cost.** A passage may repeat one more row, and the rows that name up to two ended groups. Above 650 bytes, the rows of groups are [shortened](library-group-rows-do-not-fit.md).
- **Test.** `SplitTableTest.GroupThatStartsWithoutNumbersKeepsItsName`, `RowWithoutNumbersFollowsTheNameOfItsGroup` and `RowWithoutNumbersIsRepeatedWithItsGroup`.
