# A repeated update lost `--all-at-once` after an incomplete rollback

- **Found by.** An independent tester of the operator's tools (a model).
- **How it showed.** A coordinator broke during an address change, so the rollback did not reach it. After a spare had replaced it, `station update` was refused for lack of `--all-at-once`, which the guide says that it keeps.
- **Cause.** All boards had the enrolled files, and `station.toml` differed from them, so the command took the remaining edit for another update and ended the record.
- **Fix.** If the enrolled `station.toml` is the former one, and the record has already sent the edited one, the command continues the record.
- **Cost.** None.
- **Test.** `test_repetition_after_an_unconfirmed_rollback_keeps_all_at_once` in `tests/boards/test_update_record.py`.
