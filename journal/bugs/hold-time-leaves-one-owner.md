# A long hold time leaves a single owner

- **Found by.** A sequence of 25 link and store faults, each of 25 s, with `small` and 25 streams on four cores of a busy machine.
- **How it showed.** With 20% loss at the leader, the station kept 49% of its throughput, against a limit of 50%. The largest token gap was 3.0 s, and every token was right.
- **Cause.** The two preceding faults, 10% and 20% loss, had both hit coordinator 2, and raised its hold time to 81 s. It had recovered 48 s before the leader's fault began, but stayed demoted throughout that fault. One coordinator owned all answers.
- **Fix.** A hold time ends 3 s after the last lag once a peer has ceased to be ready, and [at most one demotion takes effect](../one-demotion.md).
- **Cost.** A port that is still slow is tried once more at each failure of a peer. A relapse beside a dead peer is held in full.
- **Tests.** `DemotionRuleTest.HoldTimeEndsWhenAPeerCeasesToBeReady` and `DemotionTest.LongHoldTimeEndsWhenASecondCoordinatorLags`.
