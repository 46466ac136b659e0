# A backup that was copied over the directory passed the key check, and a spare got the replaced key

**Found by** an independent tester of the boards' fixes (a model).

**How it showed.** With the directory of [the update's bug](update-record-restores-replaced-key.md), `board approve --coordinator` without the
store exited 0. The survivor refused the replaced key, and the spare accepted it.

**Cause.** [The check](storeless-approval-restores-api-key.md) also tried the keys of the update record. It showed that some key works, and not
the one that the spare gets.

**Fix.** The check fails if the record has the directory's key before its last one, and tries no key of a record that lacks it. This covers
`board approve`, `replace` and `station setup`. `replace --new-api-key` now also fails while the store runs or a coordinator refuses the key, as
`board approve` does, because the other coordinators would keep the former key.

**Cost.** After an interrupted key change, these commands can need a finished `station update` first, or `--new-api-key` without the store.

**Test.** `test_backup_over_an_update_record_is_refused` in `tests/boards/test_update_keys.py`.
