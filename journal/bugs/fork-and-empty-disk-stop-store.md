# A forked log and an empty disk stopped the store for good

An independent tester of the store (a model) found it on a real station. Only the name of its report survived, so the trigger below is a
reconstruction, reproduced with real etcd members.

Two voters continue without the third one's unprotected writes. One of the two loses its disk before the third returns.

## Cause

The forked voter waited for a second contradiction, and the empty one for a leader. Both disks with data counted as intact, so no epoch started,
and `accept-loss` had nothing to accept.

## Fix

If only one of the two markers has the devices' revision, the other disk counts as failing, and the store continues in a new epoch after 30 s.

If both have it, the store says so and permits `accept-loss`. A device's record has a revision but names no history, so an automatic choice could
undo a revocation. The command keeps the lower marker, because the devices follow the acknowledged history within about a second. That is a guess,
which is why it takes the administrator.

## Rejected

The usual choice of the survivor, by the log's last term, would keep the lost history.

## Cost

One more field in the state message.

## Tests

`DivergedLogTest.ForkBelowTheDeviceRecordsAndAnEmptyDiskAreReplaced` and `ForkAboveTheDeviceRecordsAndAnEmptyDiskPermitAcceptLoss`.
`KnownIssueAcceptLossBesideAnEmptyDiskKeepsTheUnacknowledgedFork` shows a wrong guess, and `RestoredThirdDiskDecidesAForkThatTheDevicesCannot` the workaround.
