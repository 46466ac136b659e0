# Checks of late shares had no memory bound

- **Found by.** A reading of [the earlier fix](starved-bulk-tasks-exceed-memory.md), which only made them run sooner.
- **How it showed.** In a test whose bulk tasks did not run, each further round with a late reply stayed in memory.
- **Cause.** The limit covered the list of accepted rounds, but a waiting task keeps its round after the list has dropped it.
- **Fix.** No further round gets a late check while 64 rounds or 24 MiB wait for one.
- **Cost.** A saturated owner can leave a late share unchecked, and so exclude a liar later. Such a share is never used.
- **Test.** `RoundRunnerTest.StarvedLateChecksHoldALimitedNumberOfRoundsAndThenResume`.
