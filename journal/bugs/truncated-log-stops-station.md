# A log that had lost its tail elected a leader without confirmed writes

An independent tester of the store (a model) found it. All three voters then stopped with a false loss. After another power cut, a revoked
key was accepted.

## Cause

A member was trusted on its marker, and its data was compared with that only after the election. An untrusted member also served reads.

## Fix

The marker records the log's index. A member starts only if the log's valid records reach it, and otherwise counts as failing and is
replaced. No coordinator, voting or not, reads or writes through a member until it is trusted and has reached its marker's revision.

## Rejected approaches

etcd cannot be asked, because its client port opens only after it has had a quorum. `etcdctl snapshot status` reads only the database.

## Cost

A status call for each marker, and a scan of the log for each start. A marker of format 1 has no index, so the first start after an upgrade
is not covered.

## Tests

`MemberSupervisorTest.LogThatEndsBeforeItsMarkerDoesNotVote` and `EtcdLogTest.ScanEndsAtAFlippedBit`.
