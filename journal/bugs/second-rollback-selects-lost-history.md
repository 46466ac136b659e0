# A second rollback of one disk made a lost history win

An independent tester of the store (a model) found it on a real station. With voter C and the devices down, A and B commit submissions that get 503.
B is rolled back, and acknowledges a revocation with C. B is rolled back again, and starts with A. The key worked again, and C's disk was overwritten.

## Cause

A device's record had a revision but named no history. A's marker was higher than the record, so A passed for current, and B copied it. C then
contradicted both peers.

## Fix

A record of a revision that only two markers have also names their last term's start. A voter that has reached that revision in another history
counts as forked and failing. It does not run, and no peer waits for its marker or catches up from it. That also covers a forked sole survivor, and
two disks of the lost history. In the second case all three voters wait, and the store continues once those two disks are emptied.

The record is ignored while two members run, because it can be a [late one](forked-voter-acknowledges-lost-write.md) from the history that they replaced.

## Wrong guess

The first version ignored the record whenever two disks agreed. That would lose the same writes if B got its disk from before the first rollback back.

## Still open

A forked disk passes for current if its marker has exactly the recorded revision, and its log ends before the recorded term, which takes a
second election in the acknowledged history. A voter that has only missed an election looks the same, and must be able to run.

The fix also caused a [false report of a fork](late-low-record-erases-intact-voter.md), which is fixed.

## Cost

Such a record has 64 bytes instead of 48, which devices of all releases accept. Coordinators up to 0.3.0 ignore it. It is therefore written only once all three
voters have run 0.4.0, and while none in contact runs an earlier version. The short form replaces it within about 30 s after the third voter has the revision.
A downgrade before that has no protection against a simultaneous rollback, until the coordinators have written their records again.

## Tests

`DivergedLogTest.SecondRollbackWaitsForTheVoterWithTheAcknowledgedHistory`, `SecondRollbackAndAForkInTheSameTermKeepTheAcknowledgedHistory`,
`TwoDisksOfTheLostHistoryDoNotReplaceTheAcknowledgedOne`, `ForkedSoleSurvivorWaitsForAcceptLoss` and `StartPolicyTest.MarkerMustBeOfTheHistoryThatTheDevicesName`.
`KnownIssueShortForkAtExactlyTheRecordedRevisionIsNotDetected` shows the open case.
