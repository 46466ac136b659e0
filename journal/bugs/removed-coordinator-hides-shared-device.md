# After the removal of a shared board's coordinator, `station update` silently skipped that board's device

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** The fourth `[[coordinators]]` table was deleted. That update and every later one exited 0, but device 3 got no files.

**Cause.** The board keeps the [suspended coordinator](removed-coordinator-keeps-old-key.md), and reports it first. The update counted a board
only under its first node, so the device was neither a member nor missing.

**Fix.** The update omits a coordinator that `station.toml` lacks from each report, and treats the board as the device's. A rollback of the
removal takes a board for changed if any of its nodes is.

**Cost.** None.

**Test.** `tests/boards/test_removed_coordinator.py`.
