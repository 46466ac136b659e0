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
which decides.

The command still guessed in five cases that the record could decide. A developer of the store (a model) found the last four by reading.

| Case | Now |
|---|---|
| The devices are off | The command refuses, and says to start k + f of them |
| The voters last read the devices before the fork | Each voter reads them again when it sees the fork. The command also waits until the refuted voter reports itself as failing |
| The refuted voter restarts just after the command, when the records no longer count | The refuted voters are saved with the accepted loss |
| Neither disk has the recorded revision | A disk that alone contradicts the recorded term is refuted |
| Two disks have the lost history, so all three count as failing | A refuted disk ranks last |

Without devices, the operator moves `store/` away on the disk to discard, and the command keeps the other one.

The lower marker still wins if the record refutes neither disk or both. A record from before the fork means that neither history has an acknowledged write.
A later record without a term, as versions up to 0.3.0 write, decides only by its revision.

## Rejected

The usual choice of the survivor, by the log's last term, would keep the lost history.

## Cost

Two more fields in the state message, and one in `store/state`. With two forked disks, `accept-loss` needs k + f devices, or the operator's choice.

## Tests

`DivergedLogTest.ForkBelowTheDeviceRecordsAndAnEmptyDiskAreReplaced` and `ForkAboveTheDeviceRecordsAndAnEmptyDiskPermitAcceptLoss`.
`AcceptLossBesideAnEmptyDiskKeepsTheHistoryThatTheDevicesName` has the acknowledged history at the higher marker.
`AcceptLossBetweenTwoForkedDisksNeedsANewReadOfTheDevices` has the table's first three cases, and `StartPolicyTest.RecordedTermDecidesBetweenTwoForksBelowTheRecordedRevision` the fourth.
`AcceptLossBesideTwoDisksOfTheLostHistoryKeepsTheAcknowledgedOne` has the fifth.
`AcceptLossWithoutDevicesKeepsTheDiskThatTheOperatorLeaves` and `RestoredThirdDiskDecidesAForkThatTheDevicesCannot` each show a workaround.
