# A long row lost its headings

- **Found by.** An independent tester of the document readers (a model), before the release of 0.6.0.
- **How it showed.** After a repeated header or a row such as `Tar,banned,none`, 30 residues arrived without any heading, and `Beans` without `Never use on`. A regression of 6ee2d89d.
- **Cause.** After a possible second header, a long row kept its form even if the header did not fit, or if its later cells were in another passage.
- **Fix.** It keeps its form only if all its cells start within 400 bytes of the passage that has the header, and further passages name the last column. Otherwise it gets labels again.
- **Failed attempt.** The plain revert brought back `Product Urea: Soap` below any subheading, so a row of bare numbers is no longer a part of a label. Omitting every lowercase row was rejected without a run: a real second header has units such as `kg/ha`.
- **Cost.** `Dose banned: 3` is back for such a row, and a repeated header doubles its labels. Of 2,000 seeded tables with 20% banned rows, 15 have such a label on the checked row, and 1 had before. A second header of bare numbers with another first cell gives no labels.
- **Test.** `SplitTableTest.LongRowKeepsItsHeadingsAfterAnUncertainHeader`, `LongRowGetsNoLabelFromTheFirstRowOfASubheading`, and `KnownIssueLongRowGetsALabelFromARowWithoutNumbers` for the cost.
