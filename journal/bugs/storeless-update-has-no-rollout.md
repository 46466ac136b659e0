# An update without the store reaches the store without its rollout

- **Found by.** An independent tester of the store (a model).
- **How it showed.** A broken option from such an update stayed in the spec, although each board reverted it. A move to another subnet was reported as complete
  while two boards were on trial, and they reverted when the third then lost its power for longer than the timeout.
- **Cause.** The record travels in the coordinators' files, which omit the rollout, so the store had nothing to roll back to. The command's own rollback travelled
  only in changed files, which a reverted board does not need. No report said that a board was still on trial.
- **Fix.** Such a record has `needs_rollout`. The write that brings it into the store starts a rollout, with the store's `station.toml` as the target of a rollback. The
  command sends its own rollback to `POST /v1/spec/copy`. Boards report `is_on_trial`, and no rollout ends before the coordinators' trials.
- **Wrong guess.** A copy with a rollout seemed able to restart a finished one from an old card. But only a copy that is later than the store changes it, and the
  write removes the mark.
- **Rejected.** A rollout for every later copy would let a restored store roll back to a configuration from before its backup.
- **Cost.** An update ends up to 2 s later. A change of addresses needed [a further fix](rollback-returns-to-former-subnet.md).
- **Tests.** `test_update_without_the_store_is_rolled_back_when_the_store_returns` and `test_station_follows_its_boards_into_another_subnet` in
  `tests/boards/test_update.py`, `SpecRecordTest.CopyFromAnUpdateWithoutTheStoreStartsItsRolloutOnce` and `RolloutPlannerTest.RolloutEndsOnlyAfterTheTrialsOfTheCoordinators`.
