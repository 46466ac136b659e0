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

## Closed in 0.6.0

Only one history can continue, but the other need not have served users, and the choice need not be silent. A loss that is accepted without k + f devices now starts the same check as a
[start without devices](restored-backup-serves-without-devices.md), at the accepted revision. Until the devices have answered it, only the administrator is served. If the old pair has
confirmed a write, the devices show it, and the store stops before any disk is overwritten. The operator then keeps the old pair's history with a blank third card, or accepts this loss too.

Letting the new epoch yield by itself was rejected, because it would discard the administrator's writes, and a card that merely turns up later looks the same.

**Cost.** The devices cannot tell when a revision was confirmed. If the surviving disk was behind, the operator must therefore accept the loss again when they return.
The devices learn the new epoch about a second after they have answered, and a power cut in that second leaves the former case.

**Test.** `EpochChangeTest.WriteOfReplacedDisksAfterAcceptLossWithoutDevicesIsNotDiscarded`, which replaces the test of the limit.
