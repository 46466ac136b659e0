# `station update --new-api-key --all-at-once` from a backup returned the coordinators to their former stores

- **Found by.** An independent tester of the operator's tools (a model).
- **How it showed.** The backup was older than a move of `data_directory` and a key change. The command that the error recommends restarted every node in its former directory, whose store lacks the later requests, keys and revocations.
- **Cause.** Only `GET /v1/boards/spec` showed the installed `data_directory`. With a refused key, the command assumed that the boards had the backup's `station.toml`.
- **Fix.** A coordinator's board reports its `data_directory`, which needs neither the key nor a running coordinator. `--all-at-once` fails if a voter reports another, or if nothing shows the voters' directory. The former `station.toml` gets the reported value, so the corrected directory passes the checks, and a rollback keeps the store.
- **Failed attempt.** The error first recommended `enroll` to correct the former value, but that command also fails with a refused key.
- **Cost.** A new field in `BoardReport`. Boards up to 0.3.0 lack it, so a recovery from an outdated copy first needs this version on each voter's board. The backup's other options still replace the installed ones.
- **Tests.** `test_backup_with_a_replaced_key_does_not_restore_the_former_data_directory` in `tests/boards/test_update_scope.py`, and `UpdateCheckTest.UnverifiedSpecNeedsTheDataDirectoryThatAVoterReports`.

The first fix left a gap on boards up to 0.3.0, which another independent tester (a model) found. One coordinator with the backup's files, even a non-voter, counted as proof of every voter's `data_directory`. After an interrupted or missed move, the command therefore returned the moved voters to their former stores. An accepted key and one voter's report counted as proof too. Now, unless the former `station.toml` is verified for every voter, every voter must report its value. The test is `UpdateCheckTest.CoordinatorWithTheEnrolledFilesDoesNotVerifyOtherVoters`.
