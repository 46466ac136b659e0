# A long row got the cells of another row as labels

- **Found by.** An independent tester of the document readers (a model), before the release of 0.6.0.
- **How it showed.** After `,Paraquat,banned,none`, a row with a note of 750 bytes arrived as `Dose banned: 3`, without its crop.
- **Cause.** Each row that might be a second header was a part of the labels, and a labeled row kept no group.
- **Fix.** After such a row, a long row gets no labels, and follows the whole header rows. Each of its passages names its group.
- **Cost.** In such a table, the cells that continue in another passage had no heading, so [a later fix](library-long-row-loses-headings.md) limits this to rows in which only the last cell is long.
- **Test.** `SplitTableTest.LongRowKeepsItsGroupAndGetsNoLabelFromAnotherRow`.
