# A saved start without devices later became a false, permanent loss

An independent tester of the store's repairs (a model) found it. One voter had gone down before the devices answered. It returned beside an
empty disk, before the current voter, and all three then waited for `accept-loss`.

## Cause

The fix of [reported-loss-ends-at-restart](reported-loss-ends-at-restart.md) made the comparison outlast restarts. It still took a majority
in contact as proof that nobody had completed it, but an empty disk has forgotten that it did.

## Fix

A majority that sees a higher record now only saves it and stops. The loss is reported once all three voters are in contact and none has
completed the comparison.

## Cost

A real loss is named later if a voter is down. `accept-loss` needs that voter anyway.

## Tests

`MemberTrustTest.CheckThatEndedWithoutOneVoterIsNoLossBesideAnEmptyDisk` and
`TwoRestoredVotersStopWhenADeviceAnswersAndReportTheLossWithTheThird`.
