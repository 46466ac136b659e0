# A marker that was raised from the log kept its old term

A reader of the store's code (a model) suspected it, and a test with real etcd members confirmed it. A voter's marker lags its log by an election, and the other two
disks are lost. The survivor asked for `accept-loss`, although its log had every write. No release has this bug.

## Cause

The marker [took its revision from the log](lagging-marker-reports-false-loss.md), but not the terms. A revision above the devices' record in a term before the
record's looks like a fork.

## Fix

The marker also takes the log's committed terms, even if its revision stays.

## Cost

None.

## Test

`EpochChangeTest.SoleSurvivorWhoseMarkerLagsByAnElectionContinuesFromItsLog`.
