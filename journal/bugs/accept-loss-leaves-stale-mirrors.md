# After `accept-loss`, two coordinators kept serving the former history

An independent tester of the core (a model) found it. They missed the first write of the new epoch, which was a revocation, and outvoted the
correct third coordinator.

## Cause

The forced cluster dropped the last write and reused its revision. A mirror reloaded only if it read a lower revision.

## Fix

A change of epoch ends every coordinator's watch with an error that makes the mirror reload. It also fails the writes that were waiting for
protection, whose revisions could otherwise be confirmed by other writes. The forced cluster [no longer
drops](address-change-drops-outcomes.md) that entry either.

## Cost

One reload on each coordinator for each epoch.

## Tests

`EpochChangeTest.SoleSurvivorKeepsItsLastWriteAndEndsItsWatch` and `RevisionProtectorTest.NewEpochDoesNotConfirmARevisionOfTheEarlierOne`.
