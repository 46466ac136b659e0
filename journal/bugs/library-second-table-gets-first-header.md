# A second table was served under the first table's header

- **Found by.** An independent tester of the last fixes (a model). It was a regression of the fix for [rows without numbers](library-banned-rows-change-crop.md), and was never released.
- **How it showed.** A table with the heading `ml per knapsack` or `pH`, after a title and a table with subheadings, arrived under that table's `Dose kg/ha`.
- **Cause.** One cell with a lowercase first letter made its header a body row, which later subheadings evicted.
- **Fix.** The row needs at least two cells after its first, and each must be one lowercase word.
- **Failed attempt.** Removing the rule brought back the wrong crop that it had fixed.
- **Cost.** A row such as `Tar,banned`, `Tar,banned,n/a` or `Tar,not allowed,none` directly after a subheading replaces the header again, as before the earlier fix, and then labels long rows.
  A later tester (a model) measured that 74 of the 80 seeded tables keep their crop and header, instead of 79, and that none gets a wrong crop. The change stays, because a second table's doses had got another unit.
  `KnownIssueCapitalizedRowAfterASubheadingReplacesTheHeader` shows that case.
- **Open.** A header such as `Name,litres,days` in that position cannot be told from `Tar,banned,none`. `SplitTableTest.KnownIssueSecondTableWithOnlyLowercaseWordsGetsTheFirstHeader` shows that.
- **Test.** `SplitTableTest.SecondTableWithLowercaseHeadingsKeepsItsHeader`.
