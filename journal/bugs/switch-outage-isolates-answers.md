# A short outage of the switch counted as three crashes, and stalled running answers for minutes.

An independent tester of clients' histories (a model) stopped the switch for 3 to 8 s. In 8 of 69 outages, up to 23 of 24 started answers
returned to the queue, and resumed one per 10 s.

**Cause.** Links recover one direction at a time, so two coordinators were assigners at once. Each took the other's silence for a crash
and moved the requests back. The count reached 3 in 55 ms, and isolation is serial.

**Fix.** A silence is stored as a suspicion, one per coordinator. It counts while that process stays silent, becomes a crash when a new
process appears, and is removed when the same process is heard again.

**Other attempts.** At first any view with the old process id refuted a suspicion. A second assigner keeps such a view for up to 1 s after a real
crash, and in 2 of 100 seeds it gave a fatal request another shared owner. Only a heartbeat of the last 0.33 s refutes one now.

**Cost.** The assignment has a new field. A request that freezes its owners without ending their processes
[needed a signal of its own](freezing-request-refused-late.md).

**Tests.** `OwnerCrashTest.SilencesOfItsOwnersNeitherIsolateNorRefuseARequest`, and `CrashRecordTest.SilenceCountsOnceAndOnlyIfANewProcessFollows`,
which replaces a test that required a repeated silence to count.
