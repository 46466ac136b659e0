# A passage put a banned product under another crop

- **Found by.** An independent tester of the document readers' latest fixes (a model), before the release of 0.6.0.
- **How it showed.** In a table that names each crop once, a passage had rice's `,Lead,banned,none` below the row of beans. A crop whose first row had no number vanished after two more such rows.
- **Cause.** A row without numbers may be a header, so a passage repeats it. It then named no group, and was repeated before the rows that do.
- **Fix.** Every row may name a group, and repeated rows keep the order of the document.
- **Limits.** The last two such rows are still repeated after their group has ended, without its name. Dropping them would drop a second header with an empty first cell. `KnownIssueRowWithoutNumbersIsRepeatedWithoutItsGroup` shows it.
- **Cost.** A passage may repeat one more row.
- **Test.** `SplitTableTest.GroupThatStartsWithoutNumbersKeepsItsName` and `RowWithoutNumbersFollowsTheNameOfItsGroup`.
