# The survivor of an interrupted recovery later evicted the two voters that had served without it

An independent tester of boards and the operator's commands (a model) found it. The survivor had become a cluster of one and lost power. The
old boards then served, and it returned and had them erase themselves.

## Cause

A sole survivor started no epoch unless it had read the devices, and did not wait until they had stored it. Two histories then had
comparable markers.

## Fix

Every forced cluster starts an epoch. If no second voter has saved it, the survivor stores it on max(k + f, n - k + 1) devices first, and
takes a higher revision in their replies for a loss. A device that has a later epoch confirms no write. The old pair can therefore neither
start nor, if it is still running, acknowledge anything.

## Rejected approaches

Continuing without devices, and comparing the histories when they meet, can only report that one of two sets of acknowledged writes is lost.

## Cost

The recovery from two broken coordinators needs those devices, or `accept-loss`. It used to continue without them after 20 s, although only
they can show that the survivor is current. `RecoveryTest.TwoWipedMembersAreNotAFirstBootAndCopyTheSurvivor` expected that, and now expects
the wait.

## Still open

After `accept-loss` without devices, only the three current disks know the new epoch. If they stop before the devices return, and both replaced disks then run
with the devices, those two acknowledge writes. The survivor's return discards them.

No fix was built, because none is possible. The old pair and the devices hold the same bytes as if the survivor had merely failed, and then they
[must serve](../../docs/reference/guarantees.md#p3-acknowledged-requests-survive). Both histories can have acknowledged writes when they meet, and only one can continue.
Refusing the command without devices would leave a station that has also lost its devices without a store, which it needs to approve blank boards.

## Tests

`EpochChangeTest.SoleSurvivorWithoutDevicesWaitsAndKeepsWhatTheOldDisksConfirm`,
`RecoveryTest.OldDisksFormNoQuorumAfterAnUnfinishedReplacement` and `RevisionProtectorTest.DeviceWithARecordOfALaterEpochConfirmsNoWrite`.
`EpochChangeTest.LimitReplacedDisksConfirmAWriteAfterAcceptLossWithoutDevices` shows the open case.

Since 0.5.0, what remains is a [limit](../../docs/design/store.md#limits) beyond the store's fault model.
