# A forked log and an empty disk stopped the store for good

An independent tester of the store (a model) found it on a real station. Only the name of its report survived, so the trigger below is a
reconstruction, reproduced with real etcd members.

Two voters continue without the third one's unprotected writes. One of the two loses its disk before the third returns.

## Cause

The forked voter waited for a second contradiction, and the empty one for a leader. Both disks with data counted as intact, so no epoch started,
and `accept-loss` had nothing to accept.

## Fix

If only one of the two markers has the devices' revision, the other disk counts as failing, and the store continues in a new epoch after 30 s.

If both have it, the store says so and permits `accept-loss`. At first, a device's record named no history, so the command kept the lower marker, because
the devices follow the acknowledged history within about a second. That guess could undo a revocation. The record [now names a term](second-rollback-selects-lost-history.md),
which decides. The guess remains only without such a record, as while the devices are off.

## Rejected

The usual choice of the survivor, by the log's last term, would keep the lost history.

## Cost

One more field in the state message.

## Tests

`DivergedLogTest.ForkBelowTheDeviceRecordsAndAnEmptyDiskAreReplaced` and `ForkAboveTheDeviceRecordsAndAnEmptyDiskPermitAcceptLoss`.
`AcceptLossBesideAnEmptyDiskKeepsTheHistoryThatTheDevicesName` has the acknowledged history at the higher marker.
`KnownIssueAcceptLossWithoutDevicesKeepsTheUnacknowledgedFork` shows a wrong guess, and `RestoredThirdDiskDecidesAForkThatTheDevicesCannot` the workaround.
