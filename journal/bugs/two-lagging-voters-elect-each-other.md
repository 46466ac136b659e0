# Two lagging voters elected each other, and the store stayed down

An independent tester of the store (a model) found it on a real station. Voter A missed acknowledged writes, and B returned on an older disk, on which etcd exited twice.
Both then ran, and won an election while the current voter's etcd stalled. The only current disk counted as forked, and stopped.

**Cause.** Lagging members take turns by priority, and a failing one has none in its peer's view. In its own view it kept its priority, so each let itself run.

**Fix.** A failing member that lags does not run beside another lagging member, and none starts beside it. No condition under which a member may run was relaxed.

**Cost.** The second one waits until the first has caught up or exited. Two failing ones that start together can both stop, and then try again.

**Test.** `StartPolicyTest.FailingMemberDoesNotRunBesideAnotherLaggingOne`.

A first version only stopped the failing member. The other one could start and vote for it before that, which forked 5 of the tester's 20 runs. With the complete fix, none of 20 did.

## Still open

If the coordinator of the running lagging member is paused, its etcd still votes, but it counts as absent. The second lagging member then starts, and the two elect each other
if the current one stalls too. The tester's case stopped the store in 6 of 6 runs, and in neither of 2 with 0.3.0. Every acknowledged write was kept after `accept-loss` (2 runs),
and after `store/` was removed on both lagging voters (2 runs).

No fix was tried. One could use the last state of a silent peer whose connection is still open, but a board that has lost its power looks the same for a while.
`StartPolicyTest.KnownIssueLaggingMemberStartsBesideThatOfAPausedCoordinator` shows the start.
