# Every boot of a board deleted its own disk cache

- **Found by.** An independent tester of the store (a model).
- **How it showed.** On boards with one role, the default, 0 of 120 block files remained after a restart. The disk cache's tests used only `codedlm up`.
- **Cause.** At each start the agent erased the data of the role that the board lacks in every data directory, and both roles write `disk-cache/`.
- **Fix.** That erasure spares the disk cache in the data directory of the board's installed node. A removed coordinator now also loses its library, its crash
  reports and the store's snapshot, which the list lacked.
- **Cost.** None.
- **Test.** `BoardDirectoryTest.StartKeepsTheDiskCacheOfTheBoardsOnlyNode` and `UpdateKeepsTheDataAndARemovedOrNewNodeDoesNot`, and
  `tests/boards/test_cards.py`.
