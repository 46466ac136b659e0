# The record of an earlier update made a rollback undo later updates

- **Found by.** An independent tester of the operator's tools (a model).
- **How it showed.** A current backup still had an old `unfinished-update/` with the present key. While a board was down, an update failed, and its rollback gave the boards the `station.toml` from before the recorded update.
- **Cause.** The check for an outdated record counted the directory's present files as sent by every record, although only one of version 0.3.0 needs that.
- **Fix.** They count only for such a record, or if the record has sent their `station.toml`.
- **Cost.** A record of version 0.3.0 is still continued, and so is one whose files a coordinator's board still has. Neither differs from an interrupted update.
- **Test.** `test_record_from_before_a_later_update_is_not_rolled_back` in `tests/boards/test_update_record.py`.
