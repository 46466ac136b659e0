# A note beside one table joined a row of another

- **Found by.** An independent tester of the document readers (a model), before the release of 0.6.0.
- **How it showed.** Of two bordered tables side by side, the left one got the `banned` that stood beside the right one.
- **Cause.** Any text to the right of a grid could be its note, also beyond another grid.
- **Fix.** Text beyond a neighbor grid is no note of this one.
- **Cost.** None.
- **Test.** `test_neighbor_table_keeps_its_own_header_and_note` in `tests/pages/test_estimated_layouts.py`.
