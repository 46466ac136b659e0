# One device with a full card made `station update` run forever

- **Found by.** An independent tester of the store (a model).
- **How it showed.** The agent stopped its device, failed to write `trial.tmp` and exited, 78 times in 115 s. With `--all-at-once` the station stayed drained. A
  coordinator with a read-only card rolled the update back although it had not served.
- **Cause.** The agent exited at any failed write, and reported nothing. The rollout took each change of its status text for progress, and that text has the
  devices' shard count, which each restart changed.
- **Fix.** The agent saves its trial before it stops a node. After a failed write it keeps or restores its files, and reports a rejection from memory. The
  rollout goes on without that board, and the command names it. Only a coordinator that has the store causes a rollback this way. A status text counts as
  progress only the first time.
- **Failed attempts.** The first test filled the card and saw the update succeed, because the device deleted its disk cache to make room.
- **Cost.** Such a board gets the change only at its next start or the next `station update`.
- **Test.** `tests/boards/test_cards.py`, `ConfigTrialTest.TrialThatCannotBeSavedDoesNotStartAndItsRejectionNeedsNoDisk` and
  `RolloutPlannerTest.WriteErrorOfACoordinatorCausesARollbackOnlyIfItHasTheStore`.
