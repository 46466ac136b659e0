# A starting learner kept a lagging voter from running

An independent tester of the core (a model) found it on a real station. One voter was being replaced. Before its new etcd had published itself, a second voter
restarted with a marker below the required one. The station served nothing for about 60 s, or indefinitely if the devices had that revision, although all three
coordinators ran. Nothing was lost.

## Cause

etcd answers no status call until it has published itself, which needs a quorum. The learner therefore did not report `is_learner`, and `MayCatchUp`
counted it as a lagging voter that runs. Only one of those may run, so the restarted voter waited, and the cluster of two voters had no quorum.

## Fix

An admitted member reports `is_starting_learner` until it first answers a status call, and blocks no other voter meanwhile. It cannot have a vote then, because a
leader of any release promotes only a member that reports `is_learner`.

Using `IsVoting` in `MayCatchUp` was rejected by analysis. It is false for a promoted learner that has neither a marker nor a leader. That member and a rolled-back
voter could elect each other, and lose a protected write.

An independent tester of the store (a model) found a gap in that fix. If the learner's etcd restarted between its first status reply and its promotion, it
reported neither field. The outage lasted 64 s. With a rolled-back voter it lasted until the learner's coordinator was restarted.

Such a member cannot know whether it was promoted, so it must block the lagging voter while it runs. It now stops after 8 s without a leader, and starts again
when that voter is trusted, or after 60 s. No condition under which a member may run was relaxed, and Raft treats the stop as a crash, so no write is at risk.

Clearing the member's `is_trusted` at a restart was rejected by analysis. Its required marker can date from the first boot, and would make it trusted again at once.

## Cost

One more field in `MemberState`. A restarted voter of version 0.3.0 or earlier ignores it. A restarted learner still blocks a lagging voter for 8 s.

## Tests

`MemberSupervisorTest.LaggingVoterRestartsWhileALearnerIsStarting` and `StartPolicyTest.NewMemberBlocksALaggingOneOnlyIfItMayHaveBeenPromoted`.
For the restart, `RecoveryTest.LaggingVoterRestartsAfterALearnerHasRestarted` and `StartPolicyTest.NewMemberStopsOnlyForALaggingVoterThatCanThenRun`.
