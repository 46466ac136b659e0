# A kill during a rollback lost the operator's edit of `station.toml`

**Found by** an independent tester of the operator's tools (a model), after a reading of the code had suggested it.

**How it showed.** After the kill, `station.toml` had its former content. The repeat finished the rollback and exited 0, as if it had
applied the edit.

**Cause.** To enroll the nodes with the former spec, the rollback wrote that over `station.toml`, and held the edit only in memory.

**Fix.** A `StationDirectory` can read its spec from another file, so the command never writes `station.toml`.

**Cost.** None.

**Test.** `test_rollback_that_reaches_no_board_is_repeated_and_keeps_the_new_key` in `tests/boards/test_update_record.py` checks that a
rollback leaves the file's modification time as it is.
