# `station update` from a restored backup made a replaced administrator's key valid again

**Found by** an independent tester of the boards (a model).

**How it showed.** The coordinators answered 401 to the backup's key. The command said that none answers and advised `--all-at-once`,
with which it installed the replaced key and exited 0. A backup from before a change of k also rolled the old k onto one coordinator.

**Cause.** A 401 counted as silence, and all checks compared the edit with the directory instead of the station.

**Fix.** A coordinator that refuses every known key stops the command. If none answers, a coordinator's board must show by its digest
that it has the directory's files. Otherwise only `--new-api-key --all-at-once` goes on, and its rollback keeps the new key. If the
digests differ, the command takes the former `station.toml` from a coordinator (`GET /v1/boards/spec`), for its checks and for a
rollback. Refusing every difference of digests was rejected, because `codedlm enroll` causes one too.

**Cost.** One more route. After `enroll`, an update of a station that does not answer needs a new key, and one of a station of version
0.3.0 needs `--all-at-once`. A backup that was taken during an update needed [another fix](stale-update-record-skips-checks.md).

**Test.** `test_coordinator_that_missed_a_key_change_gets_it_and_a_backup_does_not_undo_it` in `tests/boards/test_update_record.py`,
and `test_update_compares_station_toml_with_the_boards`.
