# `station update` made a replaced key valid again after a backup was copied over the directory

**Found by** an independent tester of the boards' fixes (a model).

**How it showed.** A coordinator had missed `--new-api-key`, so `unfinished-update/` remained, and a copied backup left it in place. The next
update gave every coordinator the backup's key.

**Cause.** The record's newer key opened the station, and the command then took the directory's key for the newest. It did so because a rollback
left the withdrawn key last in the record.

**Fix.** A complete rollback now moves its key to the end of the record, so the order is reliable. The command refuses a directory whose key is
in the record but not last, unless it has `--new-api-key`. A backup can also be older than the whole record. If the record lacks the directory's
key, its keys are therefore not tried, and the coordinators must accept the directory's own. An interrupted update still continues with the
record's last key, [if the record has the directory's](incremental-backup-revives-key.md).

**Cost.** None with a current directory.

**Test.** `test_backup_over_an_update_record_is_refused` in `tests/boards/test_update_keys.py`.
