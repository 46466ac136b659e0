# One flipped bit in one voter's database stopped all three

An independent tester of the store (a model) found it. They reported lost revisions and asked for `accept-loss`, although two disks were
intact.

## Cause

A member below its own marker reported a fork of the whole store, which the peers adopted unchecked.

## Fix

The member first reads its peers' revisions. If one has the marker's revision, only this member is damaged: it keeps voting, serves nothing,
and is replaced. It reports a loss only if no voter has that revision. Two damaged members take turns, because stopping both would end the
quorum.

## Cost

While one voter is damaged and another is down, nothing is acknowledged.

## Tests

`MemberSupervisorTest.DatabasesBelowTheirMarkersAreReplacedInTurn` and `OnlyDatabaseBelowItsMarkerIsALoss`.
