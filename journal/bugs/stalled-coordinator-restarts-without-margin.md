# A rollout restarted a briefly stalled coordinator while another voter was down

- **Found by.** An independent tester of the operator's tools (a model), in a seeded sequence of commands.
- **How it showed.** A rollout had released coordinator 0 and then waited, because coordinator 2 had failed. When coordinator 0 missed its heartbeats for a second, its board restarted it, which left one voter.
- **Cause.** The check at the board's pull ignores a node that is down. [The rule for brief silences](stalled-coordinator-restarts-with-clients.md) applied only to the release.
- **Fix.** It applies to the pull too.
- **Cost.** The board of a coordinator that has just failed without an error gets its files up to 10 s later.
- **Test.** `RolloutPlannerTest.ReleasedCoordinatorGetsNoFilesWhileItIsBrieflySilent`.
