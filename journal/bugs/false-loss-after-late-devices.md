# A partition of 1 s made an intact station report lost revisions

An independent tester of the store (a model) found it. Two coordinators had started without devices. When the devices returned, all three
stopped.

## Cause

The third coordinator held back its device record only while it was in contact with a voter that had not yet read them. It began a write
during the partition, which the others then took for proof of a loss.

## Fix

Every voter adopts a peer's unchecked start, and reads the devices again. Any coordinator writes a record only while it is in contact with a
majority of the voters, which covers those that do not vote.

## Cost

A coordinator that is cut off delays its record until it is back.

## Tests

`RevisionProtectorTest.KeepsTheRecordsWhileAVoterThatHasNotReadThemIsOutOfContact`.
