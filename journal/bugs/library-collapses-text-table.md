# `library add` collapsed the spaces of a text table

- **Found by.** An independent tester of the documents (a model).
- **How it showed.** "Beans 60 30" had phosphate in the column of nitrogen.
- **Cause.** Each run of spaces became one.
- **Fix.** Lines keep their spaces, unless bars separate their cells.
- **Cost.** A padded table takes more passages.
- **Test.** `KeepsTheSpacesThatAlignColumns`.
