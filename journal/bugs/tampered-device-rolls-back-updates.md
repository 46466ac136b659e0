# One tampered device could roll back every update

- **Found by.** A reading of the code and the manual (by a model).
- **How it showed.** In the planner's model, a device that reported a revert, stayed outdated or kept starting rolled back each update.
- **Cause.** The rollout believed every board's report, although up to f devices may lie.
- **Fix.** Devices cause a rollback only if more than f fail, or if no f + 1 others have taken their files when the rollout ends. A device on which a step times
  out is recorded in `stalled_boards` and skipped. It gets further turns once no rollback is possible.
- **Failed attempts.** Counting only the failures let a broken spec stand when one device had tried it and the others were off, and a skipped device never got
  its files. `EveryScheduleKeepsTheMarginAndConverges` found both.
- **Cost.** An option that breaks all devices is tried on f + 1 of them before the rollback, as far as the margin allows. If they hang instead of exiting, that
  takes f + 1 timeouts. A device that stops serving still uses up margin, so a station without a node to spare needs `--all-at-once`.
- **Test.** `RolloutPlannerTest.OnlyMoreThanFDevicesCauseARollback`.
