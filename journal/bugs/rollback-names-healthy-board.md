# A rolling update that a dead coordinator stopped named only a healthy one

- **Found by.** An independent tester of the operator's tools (a model).
- **How it showed.** Coordinator 2 lost power between the release of coordinator 0 and its next report. The rollback said "waiting for coordinator-0".
- **Cause.** The repeated restart check withheld the files, but its result was not reported.
- **Fix.** The rollout reports that obstacle.
- **Rejected.** Ending the release, and with it the drain. The board may already have its files, and would restart with clients.
- **Cost.** None. The released coordinator still stays drained until the obstacle or the timeout ends.
- **Test.** `RolloutPlannerTest.ReleasedBoardThatGetsNoFilesNamesTheObstacle`.
