# `store accept-loss` on cards of 0.5.0 admitted a replaced administrator's key, and said nothing

- **Found by.** An independent tester of the operator's tools (a model).
- **How it showed.** The cards were restored from images of 0.5.0 from before a key change. After `store accept-loss`, the replaced key got 200. The guide's first step, `cooperative sync`, failed with 401, so a revoked member's key kept working after the second.
- **Cause.** A coordinator of 0.5.0 has no route that takes the key change before the store starts. Only `station update` repeats it, which the advice omitted and the guide listed second.
- **Fix.** The advice and the guide start with `station update`, and say why.
- **Still open.** The replaced key works until that update. The cards run 0.5.0, so only a write after the store's start can end that. The command does not run the update itself, which would also apply pending edits of `station.toml`.
- **Cost.** None.
- **Test.** `test_command_ends_once_no_coordinator_can_recover` checks the order of the advice. For what remains, `test_accepted_loss_on_a_legacy_card_keeps_the_replaced_key_invalid` in `tests/package/check_legacy_backup.py` runs the program of 0.5.0, and is expected to fail.
