# A non-voter that had missed a move of the store blocked the update from a backup

- **Found by.** An independent tester of the fixes to the operator's tools (a model).
- **How it showed.** After the operator had written the voters' `data_directory` into the backup's `station.toml`, `--new-api-key --all-at-once` was refused as a move.
- **Cause.** The non-voter had the backup's files, so the command took the backup's `data_directory` for the installed one.
- **Fix.** Unless a voter has those files, the former value is the one that the voters report.
- **Cost.** None.
- **Test.** `test_non_voter_with_the_files_of_the_backup_does_not_block_the_update` in `tests/boards/test_update_partial_move.py`.
