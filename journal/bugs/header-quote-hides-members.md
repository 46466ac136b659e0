# A stray quote in the header of a member list hid the members below it

- **Found by.** Suspected from reading, and reproduced by an independent tester of the clients (a model).
- **How it showed.** With a quote in the header and another in line 3, the members of lines 2 and 3 got no key, and no question appeared.
- **Cause.** The check for [a cell over several lines](member-list-misread.md) covered only the rows below the header.
- **Fix.** It covers the header too.
- **Cost.** A header with a real line break needs a confirmation, or `--lines` from the first member.
- **Test.** `MemberListTest.AHeaderOverSeveralLinesMayHideMembers`.
