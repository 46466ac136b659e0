# `station update` from a backup with an interrupted update skipped the comparison with the station

**Found by** an independent tester of the operator's tools (a model). Its script was lost, so the case was reconstructed from the code.

**How it showed.** The backup was copied during an update. After later changes of the station, the command continued that update, and gave
the boards the backup's addresses and its replaced key.

**Cause.** A continued update took the former `station.toml` and the keys from its record, and so skipped
[the checks for an outdated directory](stale-directory-restores-api-key.md).

**Fix.** The record now has the digests that the boards reported at each start, and a copy of the files of each attempt and rollback. The command
continues only if a coordinator's board has one of those, or a device's if no coordinator's board is discovered. This needs no running
coordinator. The check for a moved store also looks at the boards' files, because a backup can precede the record of a changed board.

Discarding such a record automatically was rejected, because a wrong verdict would lose the rollback's target and the guard for a moved store.

**Cost.** A few small files in the record for each attempt. One coordinator's board with the directory's files sufficed,
which needed [another fix](missed-board-hides-outdated-backup.md).

**Test.** `test_record_in_a_backup_does_not_replace_the_comparison_with_the_boards` in `tests/boards/test_update_unverified_nodes.py`.
