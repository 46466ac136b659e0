# A second rollback of one disk made a lost history win

An independent tester of the store (a model) found it on a real station. With voter C and the devices down, A and B commit submissions that get 503.
B is rolled back, and acknowledges a revocation with C. B is rolled back again, and starts with A. The key worked again, and C's disk was overwritten.

## Cause

A device's record had a revision but named no history. A's marker was higher than the record, so A passed for current, and B copied it. C then
contradicted both peers.

## Fix

A record of a revision that only two markers have also names their last term's start. A voter that has reached that revision in another history
counts as forked and failing. It does not run, and no peer waits for its marker or catches up from it. That also covers a forked sole survivor, and
two disks of the lost history. In the second case all three voters wait, and the store continues once those two disks are emptied, or with `accept-loss`.

The record is ignored while two members run, because it can be a [late one](forked-voter-acknowledges-lost-write.md) from the history that they replaced.

## Wrong guess

The first version ignored the record whenever two disks agreed. That would lose the same writes if B got its disk from before the first rollback back.

## A short fork at the recorded revision

A forked disk still passed for current if its marker had exactly the recorded revision, and its log ended before the recorded term, which takes a
second election in the acknowledged history. With real etcd members, the acknowledged write then vanished from all three disks.

A voter that has only missed an election looks the same, so such a disk is not failing. It counts as one revision behind: it runs only beside a member
that has the recorded term, and is trusted once it has followed that member. A record of the same revision without a term exempts it, because all three voters had that revision.

The first attempt stopped the store for good, because the fork had the higher marker of two lagging voters, and so the first turn to catch up. A lagging
voter that alone contradicts a peer with the devices' revision now counts as forked.

Two other fixes were rejected:

- A flag in the record for a revision that was written in its term. A restart replaces that record by one of a later term.
- Treating the disk as forked. A voter that had missed an election could then not serve with one peer.

## Without devices

Three voters started without their devices also trusted the forked disk, because it had the highest marker. In the test, the store then served nothing for two
minutes, and no message named the fork. Two disks that contradict each other now wait for a new read of the devices, unless the third supports one of them.

## Two disks of the lost history

An independent tester of this fix (a model) found two more cases on a real station. In both, B gets back its disk from before the rollback.

If the lost history ends below the devices' record, `accept-loss` kept it, and erased the only disk with the recorded revision. Preferring that disk would lose
acknowledged writes after a late record, which leaves the same markers and highest record. The command therefore refuses, names the disk, and lets the operator choose
(`DivergedLogTest.AcceptLossDoesNotDiscardTheOnlyDiskWithTheRecordedRevision`). The first version missed the case in which only one of the two disks is below the record
(`StartPolicyTest.RecordHolderIsOutvotedUnlessTheRecordRefutesBothOthers`).

With the devices off, the two disks started after 20 s and replaced the third. A start without devices now waits while any two markers contradict each other
(`TwoDisksOfTheLostHistoryDoNotStartWithoutDevices`). It also waits if the two that agree have the acknowledged history.

The first fix also caused a [false report of a fork](late-low-record-erases-intact-voter.md), which is fixed.

## Cost

Such a record has 64 bytes instead of 48, which devices of all releases accept. Coordinators up to 0.3.0 ignore it. It is therefore written only once all three
voters have run 0.4.0, and while none in contact runs an earlier version. The short form replaces it within about 30 s after the third voter has the revision.
A downgrade before that has no protection against a simultaneous rollback, until the coordinators have written their records again.

A voter that missed an election can need `accept-loss` if both other disks are lost. That keeps all its writes. Beside a rolled-back voter, it waits for the third.
An independent tester (a model) showed both on a real station, even 10 s after a write that all three had, because a restart replaces the record without a term.

## Tests

`DivergedLogTest.SecondRollbackWaitsForTheVoterWithTheAcknowledgedHistory`, `SecondRollbackAndAForkInTheSameTermKeepTheAcknowledgedHistory`,
`TwoDisksOfTheLostHistoryDoNotReplaceTheAcknowledgedOne`, `ForkedSoleSurvivorWaitsForAcceptLoss` and `StartPolicyTest.MarkerMustBeOfTheHistoryThatTheDevicesName`.
The later cases are in `MissedElectionTest.ShortForkAtTheRecordedRevisionWaitsForTheAcknowledgedHistory`, `SoleSurvivorWithAShortForkAtTheRecordedRevisionWaitsForAcceptLoss`,
`SecondRollbackWithoutDevicesWaitsForThem` and `StartPolicyTest.ShortForkAtExactlyTheRecordedRevisionCountsAsLagging`.
`VoterThatMissedOnlyAnElectionServesWithOnePeer` guards the ordinary case.

The set-up of the short fork timed out in about one of 20 runs. It waited for a record of the new term, but a restarted coordinator may record the previous one,
which is of the same history. It now waits until both markers have the new term, and restarts the coordinators again. The assertions are unchanged.
That made the voter miss two elections, so each of the three tests also runs with one. The test then writes the record of the first new term itself.
