# A board that had missed all later updates hid that a backup was outdated

- **Found by.** The developer of [an earlier fix](stale-update-record-skips-checks.md) (a model), by reading.
- **How it showed.** One coordinator had missed a key change, and the other's board ran, but its API did not answer. `station update --all-at-once`
  from an earlier backup passed its checks and sent the replaced key. It also missed that a coordinator had another `data_directory`.
- **Cause.** One coordinator's board with the directory's files, or one coordinator that accepted the key, counted for all.
- **Fix.** Each other coordinator whose board has other files must accept the key, and with `--all-at-once` must have the directory's `data_directory`.
  A coordinator that the record names as missed is exempt, because its files are known to be older. Versions up to 0.3.0 do not report their
  `data_directory`, so only their key is checked.
- **Cost.** Two calls for each such coordinator. If one does not answer while its board runs, as can happen after `enroll`, the update needs `--new-api-key`.
- **Test.** `test_board_that_missed_a_key_change_does_not_validate_a_backup` and `test_board_with_the_directorys_files_does_not_hide_a_moved_store`
  in `tests/boards/test_update_unverified_nodes.py`.
