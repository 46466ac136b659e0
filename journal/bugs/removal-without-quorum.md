# With one voter down, two exits of another's etcd stopped the store for good

An independent tester of the store (a model) found it. The two running coordinators had intact disks, and etcd logged that a member had been
permanently removed.

## Cause

After two exits, the follower asked to be replaced. The leader still believed that it led, and proposed the removal without a quorum. The
proposal stayed in its log, and committed when the follower restarted. The members were then the leader and the voter that was down.

## Fix

The leader first commits an empty write through the third member, which proves that this member works and that the two have a quorum. The
follower also asks only while both others vote, which protects it from a leader of an earlier version. Otherwise it restarts its member.

## Rejected approaches

etcd's `--strict-reconfig-check` permits the removal of a disconnected member without a live quorum. The published states alone are up to
450 ms old, and say nothing about a suspended etcd.

## Cost

A replacement waits for the third voter. If that voter dies in the milliseconds between the write and the removal, the store waits for it.

## Tests

`MemberSupervisorTest.FailingMemberStaysWhileTheThirdCannotVote`.
