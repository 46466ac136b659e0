# The rollback of a move without the store cut the station off

- **Found by.** A developer (a model), who tested a cost of [an earlier fix](storeless-update-has-no-rollout.md).
- **How it showed.** One update moved a station to another subnet and set an option that stops the device. The command rolled back to the former subnet, and failed after 330 s with the station down. If the store started first, nothing was rolled back.
- **Cause.** A rollback restored the whole former `station.toml`, whose addresses had no store.
- **Fix.** The command and the coordinators give the rollback's target the new addresses. If only the addresses changed, there is no rollback, and the command names the board that has rejected them.
- **Wrong guess.** A fix in the coordinators seemed sufficient. In the first run, the command saw the rejection before it saw the store.
- **Cost.** The `station.toml` of such a rollback has no comments. The operator's file keeps them.
- **Test.** `test_rollback_of_a_move_without_the_store_keeps_the_new_addresses` in `tests/boards/test_update.py`.
