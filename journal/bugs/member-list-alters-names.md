# `key import` took a part of a name, or a row's number, without a question

- **Found by.** An independent tester of the boards' environment (a model).
- **How it showed.** The unquoted row `Soto, Eva,north` under three headers gave the name `Soto`. `1. Ana Ruiz` kept its number. Surnames under `Family group` were ignored.
- **Cause.** A row with further cells was exempt from the check for single words, and a header with a word for a location exempted its column.
- **Fix.** Both exemptions are deleted. A name that starts with a row number is ambiguous, and so is a row with a space after the name's delimiter but not after another. `--lines` decides neither.
- **Wrong guess.** Any such space first counted. A tester of the fix (a model) could then not import a quoted name before it. Only an unquoted name before a comma and a text that is no other name column is now ambiguous.
- **Cost.** A list of single-word names beside a column of text needs a confirmation or `--column`. That includes scripts without spaces.
- **Test.** `MemberListTest.ACellThatMayNotBeTheWholeNameIsAmbiguousAlsoWithLines`.
