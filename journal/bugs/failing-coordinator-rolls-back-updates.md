# A coordinator that was already exiting rolled back every update

- **Found by.** An independent tester of the store (a model).
- **How it showed.** Its board took the files, saw its node exit twice, and reverted. The station then undid a valid update on all boards.
- **Cause.** Each rejection by a coordinator's board counted against the spec.
- **Fix.** The rollout records the coordinators' boards that have an error and no store at their release. Their rejection counts only if the node then reaches the store with its previous files. The command names the board. A board reports a new error at once, instead of within 10 s.
- **Wrong guess.** The station's planner seemed to be the only place. The command also rolls back while the store restarts, which failed 3 of 10 runs of the test. It now ignores nodes that were out of contact before the update.
- **Cost.** One optional member of the rollout's record.
- **Test.** `test_rollback_beside_a_broken_coordinator_resumes_the_station` in `tests/boards/test_update.py`. It had used this bug to cause its rollback, and now uses a broken device option.
