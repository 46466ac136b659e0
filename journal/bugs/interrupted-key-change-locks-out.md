# An interrupted `station update --new-api-key` could not be repeated, and discarded a key that a coordinator used

**Found by** an independent tester of the boards (a model).

**How it showed.** After Ctrl-C with the new key on coordinator 0, every repeat failed with "coordinator 0 does not answer". That
coordinator's key was no longer on the operator's computer, and `status` failed with 401.

**Cause.** The command knew two keys, the former and the directory's, and used one of them for all coordinators. A repeat drew a third
key over the second.

**Fix.** `unfinished-update/` is now a record (`UpdateRecord`) of everything that a later run needs: every key that a coordinator may
have, the status from before the update, the nodes that may have received files, and those that were missed. Each entry is written
before the step that it describes. A client of the station's directory tries all recorded keys. A first fix made the repeat reuse the interrupted run's key. That cured this
trigger alone, and would have let `--new-api-key` keep a key that had leaked since, so each run draws a new one again.

**Cost.** The record has two more files, and one of version 0.3.0 is still read. A repeated `--new-api-key` restarts the coordinators
that the first run had changed.

**Test.** `test_interrupted_change_of_the_key_and_of_the_addresses_continues` in `tests/boards/test_update.py`, and, for the other
commands, `test_coordinator_that_missed_a_key_change_gets_it_and_a_backup_does_not_undo_it` in `tests/boards/test_update_record.py`.
