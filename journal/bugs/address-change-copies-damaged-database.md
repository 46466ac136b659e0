# A change of addresses copied one voter's damaged database over two intact ones

An independent tester of the store's repairs (a model) found it. One flipped bit had hidden some keys. Afterwards two completed requests
gave 404 on all coordinators, and a revoked key worked. With the third voter down, the damaged one served the same without any move.

## Cause

The revision was right, and the remaining values had valid checksums. Only the comparison of three mirrors could show missing keys. A
survivor has no peer to compare with, and two voters have no majority.

## Fix

Each marker now also holds the mirror's checksum and its revision. At every start, the member's whole database is read at that revision and
compared, before it serves, advances its marker or admits a learner. If etcd has compacted that revision, or the disk is a fresh copy, a
peer's checksum is used.

A damaged survivor gives way to the disks that it superseded. If no intact disk is left, the station waits for `accept-loss`.

## Rejected approaches

Making two differing mirrors both wait would stop the intact voter too, and would act only after the damaged one had served. etcd's own hash
depends on the compaction, so a saved one cannot be compared later.

## Cost

A start reads the store twice, once for this check and once for the mirror. An idle voter writes its marker once more, within 20 s, so that
the saved revision is not compacted. The check [does not cover](damage-before-first-checksum.md#still-open) writes after the last marker. The first start after an upgrade has [its own](damage-before-first-checksum.md).

## Tests

`MemberSupervisorTest.SurvivorOfAMoveWithOtherContentYieldsToTheOtherDisks`, `OnlyDatabaseWithOtherContentIsALoss`, and
`test_damaged_database_serves_nothing_beside_one_intact_voter` in `tests/store/test_store_supervision.py`.
