# An update that discovered no board said that all other boards were updated

- **Found by.** The author of the fix of [the rollback of a removal](removal-rollback-fails.md) (a model).
- **How it showed.** `station update` for the removal of a coordinator discovered no board. After its timeout it said "all other boards are
  updated; switch off the removed coordinator", although no board had new files.
- **Cause.** Every step succeeded for an empty list of boards, and the message ignored the nodes without a discovered board.
- **Fix.** The command refuses an update without a board before it records the change. If it discovers only some boards, the message names the
  nodes that it has not reached.
- **Cost.** None.
- **Test.** `tests/boards/test_removed_coordinator.py`, `test_removal_reports_the_boards_that_were_not_discovered`.
