# The record of an earlier update made a rollback undo later updates

- **Found by.** An independent tester of the operator's tools (a model).
- **How it showed.** A current backup still had an old `unfinished-update/` with the present key. While a board was down, an update failed, and its rollback gave the boards the `station.toml` from before the recorded update.
- **Cause.** The check for an outdated record counted the directory's present files as sent by every record, although only one of version 0.3.0 needs that.
- **Fix.** They count only for such a record, or if the record has sent their `station.toml`.
- **Still open.** A record of version 0.3.0 is still continued, and so is one whose files a coordinator's board still has. No fix was implemented. The first has only the files from before its update, so it has the same bytes whether one update was interrupted or later ones followed; refusing it would strand a really interrupted update. Requiring recorded files on every coordinator's board would detect the second, but would also refuse a current record after the return of a board that was off during its runs.
- **Tests.** `test_record_from_before_a_later_update_is_not_rolled_back` in `tests/boards/test_update_record.py`. `test_former_version_record_from_before_a_later_update_is_not_rolled_back` is expected to fail.

**Closed in 0.5.0.** Only the store has the state of an update ([the spec](../station-spec.md)). Test: `test_station_finishes_an_interrupted_rollout_and_rolls_back_a_broken_one_under_load`.
