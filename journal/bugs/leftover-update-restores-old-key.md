# The rollback of an unrelated update restored a key that an interrupted update had replaced long before

**Found by** an independent tester of the operator's tools (a model), after a reading of the code had suggested it.

**How it showed.** A key change was interrupted after the last coordinator had the key, so nobody repeated it. A later update failed,
and its rollback made the replaced key valid again and deleted the new one.

**Cause.** Any leftover `unfinished-update/` made the run a continuation, whose rollback restored that key and configuration.

**Fix.** Only the run that has made a key can withdraw it, by a complete rollback. If the boards have the interrupted update's files
and their nodes serve, an update with another `station.toml` first ends that update, and so rolls back only its own change.

**Cost.** The rollback of a repeated command restores the configuration, but keeps the interrupted run's key.

**Test.** `test_rollback_that_reaches_no_board_is_repeated_and_keeps_the_new_key` in `tests/boards/test_update_record.py` shows that
the key stays.
