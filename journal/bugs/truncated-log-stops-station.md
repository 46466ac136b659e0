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

A status call for each marker, and a scan of the log for each start.

## Still open

A marker of format 1 has no index, so a log that loses its tail just before the first start after an upgrade still votes. With real etcd members, it elected a leader with a
lagging voter while the intact one was down. No voter served in the 90 s after that one's return. With the other two disks emptied, the store continued from it with every write.

No fix was built. A log that ends at a record's boundary is valid, and nothing on that disk says where it ended before. Its entries have no revisions, and
[counting them failed](lagging-marker-reports-false-loss.md#failed-attempts). Waiting for both other voters would stop an upgrade during which one of them fails.

## Tests

`MemberSupervisorTest.LogThatEndsBeforeItsMarkerDoesNotVote` and `EtcdLogTest.ScanEndsAtAFlippedBit`.
`MemberSupervisorTest.LimitTruncatedLogVotesAtTheFirstStartAfterAnUpgrade` shows the open case.
