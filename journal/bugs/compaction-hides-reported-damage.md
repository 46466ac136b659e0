# A restart after a compaction let a damaged only copy serve again

An independent tester of the store's repairs (a model) found it. The coordinator had reported the damage, and was restarted 80 s later.

## Cause

The damage was only in memory. The damaged member kept running, and etcd compacted the revision of the saved checksum, so the next start had
nothing to compare.

## Fix

A failed comparison is saved in the marker file. Only a fresh copy, a restored disk or `accept-loss` ends it.

## Cost

A restart no longer ends a report that a memory fault has caused.

## Tests

`MemberSupervisorTest.OnlyDatabaseWithOtherContentIsALoss`.
