# A table with three title lines lost its crop and its unit

- **Found by.** An independent tester of the documents (a model), before the release of 0.6.0.
- **How it showed.** Below `Doses for maize`, `All values in g per plant` and `Source: trial 2025`, later passages had only the source.
- **Cause.** More than two lines counted as prose, of which only the last line was kept. A row that became labeled cells had no title at all.
- **Fix.** All lines before a table are its titles if they have at most 300 bytes, and otherwise the last two are. Labeled cells get them too, if they fit.
- **Cost.** Titles take up to 300 of a passage's 800 bytes.
- **Test.** `SplitTableTest.EachPassageHasAllTitleLines`.
