# The record of an earlier update made `station update` reinstall a replaced key

- **Found by.** An independent tester of the operator's tools (a model).
- **How it showed.** A current backup still had an old `unfinished-update/`, because it was copied without deletions, or version 0.3.0 was interrupted in `--new-api-key`. A plain update then exited 0, and every coordinator and `authority/api-key` had the replaced key.
- **Cause.** If the record of an update in progress lacked the directory's key, the command assumed that the record was the later one.
- **Fix.** The files do not show which is later, so the command fails without `--new-api-key`. With it, all keys are tried, and a rollback keeps the new one.
- **Cost.** An older backup that is copied over an interrupted update now needs `--new-api-key` too. The record's older `station.toml` was [another bug](outdated-record-rolls-back-later-update.md).
- **Tests.** The two `test_record_*` tests in `tests/boards/test_update_key_order.py`.
