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

## Cost

One more field in `MemberState`. A restarted voter of version 0.3.0 or earlier ignores it.

## Tests

`MemberSupervisorTest.LaggingVoterRestartsWhileALearnerIsStarting` and `StartPolicyTest.NewMemberBlocksALaggingOneOnlyIfItMayHaveBeenPromoted`.
