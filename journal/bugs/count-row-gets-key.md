# A row that counts the members got a key

- **Found by.** An independent tester of member lists (a model).
- **How it showed.** Below the header `Name,Village`, the last row `Number of members,2` got a key without a question. Version 0.4.0 refused that list.
- **Cause.** 35ae7ce stopped checking the cells of remarks, locations and contacts, so that `Km 12` or `paid 2026` need no option.
- **Fix.** In those columns, an integer below the number of rows causes a question, unless the first row has one too, as in a column of group numbers.
- **Test.** `MemberListTest.TotalsHeadingsNotesAndFormsNeedLinesInAnyLanguage`.
