# Two lagging voters elected each other, and the store stayed down

An independent tester of the store (a model) found it on a real station. Voter A missed acknowledged writes, and B returned on an older disk, on which etcd exited twice.
Both then ran, and won an election while the current voter's etcd stalled. The only current disk counted as forked, and stopped.

**Cause.** Lagging members take turns by priority, and a failing one has none in its peer's view. In its own view it kept its priority, so each let itself run.

**Fix.** A failing member that lags does not run beside another lagging member, and none starts beside it. No condition under which a member may run was relaxed.

**Cost.** The second one waits until the first has caught up or exited. Two failing ones that start together can both stop, and then try again.

**Test.** `StartPolicyTest.FailingMemberDoesNotRunBesideAnotherLaggingOne`.

A first version only stopped the failing member. The other one could start and vote for it before that, which forked 5 of the tester's 20 runs. With the complete fix, none of 20 did.

## A paused coordinator

If the coordinator of the running lagging member was paused, its etcd still voted, but it counted as absent. The second lagging member then started, and the two elected each other
if the current one stalled too. The tester's case stopped the store in 6 of 6 runs, and in neither of 2 with 0.3.0. Every acknowledged write was kept after `accept-loss` (2 runs),
and after `store/` was removed on both lagging voters (2 runs).

**Fix.** As the tester suggested, a lagging member yields to a silent peer whose connection is open and whose latest state had untrusted data.
The tester's case forked in 3 of 3 runs without that, and in none of 10 with it.

**Cost.** The lagging voter waits until that peer continues or disconnects. After a power loss, that takes the connection's timeout of 10 s.
The tester measured 11 s after a lost link, and the whole 45 s of a pause (one run each), instead of 2 s.

**Test.** `RecoveryTest.LaggingMemberWaitsUntilASilentLaggingPeerDisconnects`.

## Still open

The paused coordinator still counts as absent if it has no connection, as when the other one starts during the pause, or if it was trusted and its member has lagged since.
Yielding in those cases was rejected by analysis. The first looks like a voter that is down. The second looks like a paused coordinator whose member still follows the leader,
so any restart of another voter would stop the store. `StartPolicyTest.KnownIssueLaggingMemberStartsBesideThatOfAPausedCoordinator` shows the start.

**Closed in 0.5.0.** A lagging member's etcd accepts only peers with the required revision ([store-simulation](../store-simulation.md#two-lagging-members)). The test is `RecoveryTest.RolledBackMemberElectsNoLaggingOneWhileTheCurrentOneStalls`.
