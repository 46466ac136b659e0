# Rows without numbers gave a dose another crop

- **Found by.** An independent tester of the document readers (a model), before the release of 0.6.0.
- **How it showed.** Rice's dose arrived under `Coffee` and without the header, in a table with several rows of `banned,none`.
- **Cause.** Such a row directly after a subheading started a new table, whose title was that subheading. Two more evicted the current subheading.
- **Fix.** Only the next subheading evicts the current one. In a table that has subheadings, a row of only lowercase words below capitalized headings starts no table, unless it follows an empty row or repeats the header's first cell.
- **Failed attempt.** The retained subheading made the context too long in one seeded table, which then lost its group. Subheadings are now dropped before groups are.
- **Result,** before [that rule was narrowed](library-second-table-gets-first-header.md). The tester's 80 seeded tables went from 1 wrong and 6 missing crops to none. Of 2,000, wrong crops fell from 51 to 1 and missing ones from 129 to 2, and none got worse. The remaining wrong one has [a first row without numbers](library-text-rows-become-header.md).
- **Cost.** A line between two rows is repeated until the next such line, which changed the passages of 5 of the PDF samples. `Tar,Banned,None` after a subheading still replaces the header.
- **Test.** `SplitTableTest.RowsWithoutNumbersKeepTheSubheadingAndTheHeader`, `GroupStaysIfItsSubheadingDoesNotFit` and `KnownIssueCapitalizedRowAfterASubheadingReplacesTheHeader`.
