# `station update` reported a rollback that had reached no board, and deleted the only copy of the new key

**Found by** an independent tester of the boards (a model).

**How it showed.** The operator's computer lost its link after the coordinators had the new key. The command said "the update was
rolled back", and the directory's key got 401 everywhere.

**Cause.** The rollback first overwrote the key, and then ignored the boards that did not report. With no board, nothing was outdated,
which counted as success. It also replaced `station.toml` with the former one while it enrolled the nodes, so a kill at that moment
lost the edit.

**Fix.** The [record](interrupted-key-change-locks-out.md) lists each node before its board gets files. A rollback is complete only
when each of them has confirmed the former files in a new report. Until then the command says so and keeps the record, and a repeat
continues with the newest key. The rollback enrolls from the record's copy of `station.toml`, and never writes the operator's.

**Cost.** One synced write for each board of a rolling update.

**Test.** `test_rollback_that_reaches_no_board_is_repeated_and_keeps_the_new_key` in `tests/boards/test_update_record.py`.
