# A compaction during the comparison of a member's content let a damaged member pass unchecked

A developer of the store (a model) found one form by reading the code. An independent tester of the store's repairs (a model) showed another:
a single voter with a flipped bit, whose coordinator was paused for 80 s during its start.

## Cause

A member without a usable checksum passes. etcd compacted on its own timer, also while the only copy was still being compared. With peers, the
comparison took their checksums when it began, so one compaction could overtake all three.

## Fix

etcd no longer compacts by itself. The first voter that serves does it, so an only copy keeps its history until it has passed. A member whose
peers compact takes their latest checksums, once. Repeating without a limit would keep it from ever serving if each read outlasted the history.

## Cost

At most two more reads of the store, after such a compaction.

## Tests

`CompactionTest.MemberKeepsItsHistoryUntilItHasPassedItsComparison`, `ComparisonThatLosesItsRevisionUsesAPeersLatestChecksum` and
`HistoryIsCompactedWithAndWithoutTheFirstVoter`.
