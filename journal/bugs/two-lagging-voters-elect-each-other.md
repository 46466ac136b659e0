# Two lagging voters elected each other, and the store stayed down

An independent tester of the store (a model) found it on a real station. Voter A missed acknowledged writes, and B returned on an older disk, on which etcd exited twice.
Both then ran, and won an election while the current voter's etcd stalled. The only current disk counted as forked, and stopped.

**Cause.** Lagging members take turns by priority, and a failing one has none in its peer's view. In its own view it kept its priority, so each let itself run.

**Fix.** A failing member that lags does not run beside another lagging member, and none starts beside it. No condition under which a member may run was relaxed.

**Cost.** The second one waits until the first has caught up or exited. Two failing ones that start together can both stop, and then try again.

**Test.** `StartPolicyTest.FailingMemberDoesNotRunBesideAnotherLaggingOne`.
