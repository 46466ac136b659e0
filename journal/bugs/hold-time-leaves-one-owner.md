# A long hold time leaves a single owner

- **Found by.** A sequence of 25 link and store faults, each of 25 s, with `small` and 25 streams on four cores of a busy machine.
- **How it showed.** With 20% loss at the leader, the station kept 49% of its throughput, against a limit of 50%. The largest token gap was 3.0 s, and every token was right.
- **Cause.** The two preceding faults, 10% and 20% loss, had both hit coordinator 2, and raised its hold time to 81 s. It had recovered 48 s before the leader's fault began, but stayed demoted throughout that fault. One coordinator owned all answers.
- **Open.** Only the loss of the last ready peer ends a hold time early. A limit of 27 s beside a single ready peer would have avoided this case, but it would also try a slow port that often beside a dead coordinator, and each trial delays answers. It was not tried.
- **Test.** `DemotionRuleTest.KnownIssueRecoveredCoordinatorStaysDemotedBesideASingleReadyPeer`.
