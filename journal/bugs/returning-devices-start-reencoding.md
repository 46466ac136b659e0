# Devices that returned one by one after a long outage started a re-encoding.

Found by an independent tester (a model). If the devices lost their power or their switch for 10 minutes while the coordinators ran, all counted as failed. The first few to return
made a quorum for the lowest k, so the station re-encoded at once, seconds before the others were back, and kept that k for an hour. A spare that started first took the slot of a healthy board.

**Cause.** The timers of absence kept the time during which no remedy could help.

**Fix.** While no code has a quorum, the return of a failed device restarts the timers of all. A spare takes over a device only if the spares can restore a quorum.

**Other attempts.** Stopping the timers whenever no code has a quorum would let one flapping device of the last six prevent the re-encoding for ever, so it was not built.

**Tests.** In `RemediationPlannerTest`: `DevicesThatReturnOneByOneAfterAnOutageKeepTheirCodeAndSlots`, `DevicesThatDoNotReturnAfterAnOutageFailBesideAFlappingOne` and `SparesTakeOverIfTheyRestoreAQuorum`.
