# A record with the checksum of an uncommitted entry made an intact voter count as forked

An independent tester of the store (a model) suspected it from reading, and a unit test of the policy confirmed it. It was not reproduced with etcd. No release has this bug.

## Cause

A marker that is [raised from the log](raised-marker-keeps-old-term.md) can end at a term's first entry, and still has the checksum of the second. In a device's record, that checksum means
that the second entry is committed. If the next election dropped it, every voter that followed contradicted the record. An ordinary marker follows a committed write of its own term.

## Fix

The record omits the checksum if the marker's committed entry is the term's first. The marker keeps it, because it still tells two leaders of one term apart.

## Cost

None.

## Test

`StartPolicyTest.ElectionThatDropsAnUncommittedSecondEntryContradictsNoRecord`.
