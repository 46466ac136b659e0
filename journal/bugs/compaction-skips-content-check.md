# A compaction during the comparison of a member's content let the member pass unchecked

A developer of the store (a model) found it by reading the code, and showed it with a real etcd member.

## Cause

The comparison took its peers' checksums when it began. A compaction that overtook the member's own checksum during the read could overtake
those too, and a member without a usable checksum passes.

## Fix

It then takes the peers' latest checksums, once. Repeating without a limit would keep a member from ever serving if each read outlasted etcd's history.

## Cost

At most two more reads of the store, after such a compaction.

## Tests

`CompactionTest.ComparisonThatLosesItsRevisionUsesAPeersLatestChecksum`.
