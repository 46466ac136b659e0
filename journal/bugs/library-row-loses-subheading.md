# Later passages repeated a dose without its subheading

- **Found by.** An independent tester of the document readers (a model), before the release of 0.6.0.
- **How it showed.** Rice's passages had maize's `Urea,120,7` directly below the header.
- **Cause.** The first row after a subheading may be a header, so it is repeated. The next subheading replaced the one above that row.
- **Fix.** A repeated row brings its own subheading, which is right for a header and for a dose. If that does not fit, the current subheading has priority.
- **Cost.** Up to four more lines in a passage. The texts of about 650 files had under 1% more passages.
- **Test.** `SplitTableTest.RepeatedRowKeepsItsSubheading` and `EndedSubheadingDoesNotDisplaceTheCurrentOne`.
