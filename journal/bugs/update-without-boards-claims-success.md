# An update that discovered no board said that all other boards were updated

- **Found by.** The author of the fix of [the rollback of a removal](removal-rollback-fails.md) (a model).
- **How it showed.** `station update` for the removal of a coordinator discovered no board. After its timeout it said "all other boards are
  updated; switch off the removed coordinator", although no board had new files.
- **Cause.** Every step succeeded for an empty list of boards, and the message ignored the nodes without a discovered board.
- **Fix.** The command refuses an update without a board before it records the change. If it discovers only some boards, the message names the
  nodes that it has not reached.
- **The same mistake elsewhere.** A running node whose board was not discovered counted as manually installed, so the next run succeeded and said
  that the change did not concern it. A node for which the store has a board's serial now stays in the record of missed nodes.
- **Cost.** None.
- **Test.** `tests/boards/test_removed_coordinator.py`, `test_removal_reports_the_boards_that_were_not_discovered`, and
  `tests/boards/test_update_record.py`, `test_update_fails_until_a_running_board_is_discovered`.
