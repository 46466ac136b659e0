# `key import` misread stray quotes, a second table and Turkish capitals

- **Found by.** Suspected from reading, and reproduced by an independent tester of the clients (a model).
- **How it showed.** Members between two stray quotes or ditto marks got no key, `--lines` across two tables gave keys to station
  names, and the revoked "Işık" got a new key as "IŞIK".
- **Cause.** A cell over several lines raised no question, all ranges shared one header, and Unicode's default folding keeps the
  dotless i apart.
- **Fix.** Both layouts are ambiguities now, a tab in a single column is an error, and the search for known names equates the
  forms of i.
- **Rejected or wrong.** Changing `FoldName` itself would rename the signed records of revoked names, which older stations look
  up.
- **Cost.** A list with a real line break in a cell needs a confirmation or `--lines`.
- **Test.** `MemberListTest.ACellOverSeveralLinesMayHideMembers`, `LinesOfASecondTableNeedTheSameColumns` and
  `TurkishCapitalsDoNotTellNamesApart`. The test of dialects no longer has a line break in a cell, which the first of these
  covers.
