# A power cut during a change of addresses later discarded acknowledged writes

An independent tester of boards and the operator's commands (a model) found it. The chosen voter lost power, the update rolled back, and the
other two served. When that voter returned, they discarded a request, a new key and a revocation.

## Cause

The new epoch was on one disk only. The other two knew it in memory, and forgot it at their restart.

## Fix

Each voter stops its member and saves the epoch before the survivor is chosen, as [station-recovery.md](../station-recovery.md) describes.
That left three gaps, which are now closed. Every forced cluster has an epoch. A survivor without a second saved epoch first fences the
devices. And voters that find the survivor lost or damaged start a higher epoch, so that one epoch never has two histories.

Voters of earlier versions save nothing, and choose by other rules. No automatic epoch starts while one of them has data.

## Cost

An interrupted change stops the station until all three voters run. So does a change in the middle of an upgrade, until that is finished.

## Tests

`RecoveryTest.OldDisksFormNoQuorumAfterAnUnfinishedMove`, `UnfinishedMoveOutlastsTheLossOfTheChosenDisk`,
`MemberSupervisorTest.DamagedSurvivorOfAMoveYieldsToTheOtherDisks` and `StartPolicyTest.VoterOfAnEarlierVersionBlocksAnEpoch`.
