# A repeated `station update --all-at-once` exited 0 while every device kept exiting

**Found by** an independent tester of the boards (a model).

**How it showed.** After Ctrl-C in an update that stops the devices, the repeat printed "Boards updated: 0." and deleted the former
files. The station stayed paused.

**Cause.** The repeat took the nodes that had served from the present status, in which the devices were already down, and looked for
errors only on boards that it had changed itself.

**Fix.** A first fix made the repeat read the errors of the unchanged boards once. That missed a node that stalls without exiting, or
has not yet exited twice. The [record](interrupted-key-change-locks-out.md) now has the status from before the update and the changed
nodes, and the repeat waits for those nodes as the first run would have.

**Cost.** The repeat of an `--all-at-once` update is all at once too, because the boards may have different codes or addresses.

**Test.** `test_interrupted_update_that_breaks_nodes_is_rolled_back` in `tests/boards/test_update.py`, and
`test_rollback_that_reaches_no_board_is_repeated_and_keeps_the_new_key` in `tests/boards/test_update_record.py`.
