# Long rows of ended groups pushed the current crop out of a passage

- **Found by.** An independent tester of the document readers (a model), before the release of 0.6.0.
- **How it showed.** With a note of 200 bytes in each crop's first row, rice's passage had two banned products of other crops, and no crop.
- **Cause.** A regression: a passage also repeated the rows that name ended groups, and above 650 bytes it dropped the rows of all groups.
- **Fix.** It then repeats only the cells that name each group, such as `Rice`.
- **Open.** If even those do not fit beside the header, they are left out with the titles and subheadings (`KnownIssueGroupIsOmittedBelowALongHeader`).
- **Cost.** None.
- **Test.** `SplitTableTest.GroupRowsThatDoNotFitAreRepeatedAsNames`.
