# The first rows of a table of text labeled all later rows

- **Found by.** An independent tester of the documents (a model), before the release of 0.6.0.
- **How it showed.** In a CSV file of pests without a numeric column, the passage for cutworms said `Control Spray soap at 20 mL per litre: Do not spray`. The soap was the treatment of aphids.
- **Cause.** Any three first rows without a number counted as the header.
- **Fix.** A further row is a header only if it refines the first, or if its cells are short. A third one also needs values below it. A row that may belong to the body labels only numbers, and a row without numbers does not end its group.
- **Wrong guess.** Cells of at most 40 bytes, and values below even the second row. A tester of the fix (a model) lost `litros de producto comercial por hectárea` that way, and a row of markets above text. A dropped header is worse than a repeated row.
- **Rejected.** Dropping such a row when the next one has no value. `Copper,n/a,n/a` after a row of units would then have cost the table its units.
- **Cost.** A short first row of text is still repeated. It then reads as a row. `KnownIssueShortFirstRowOfTextIsRepeatedAsAHeader` shows it.
- **Test.** `SplitTableTest.RowOfTextIsNoHeadingOfLaterRows`, `SecondRowThatMayBeAHeaderIsRepeated` and `RowWithoutNumbersDoesNotEndItsGroup`.
