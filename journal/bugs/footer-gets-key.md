# A note or signature below a member list got a key

- **Found by.** An independent tester of the boards' environment (a model), at 0813c3b3.
- **How it showed.** `Prepared by the Secretary`, after an empty row, became a member without a question. So did `vacant` among full names.
- **Cause.** A row after an empty row was doubtful only if its last word was in lower case.
- **Fix.** Any empty row between two rows makes the list ambiguous, unless all rows have the same distance. A single word is doubtful in any case. The test of the last word was deleted at first, but a tester of the fixes (a model) then got a key for a note in a double-spaced list, so it now applies to every list's last row.
- **Cost.** A list with empty rows between groups of members needs a confirmation or `--lines`.
- **Kept.** The words for groups and places. They only add questions, and without them `Upper Valley` directly above its members would get a key again.
- **Later.** [A row with only a name](heading-gets-key.md#the-fix) is now always ambiguous, which replaced the test of the last word.
- **Test.** `MemberListTest.ARowThatIsSetApartIsAmbiguousWhateverItsWords`.
