# Three restored voters serve their old content until a device answers

An independent tester of the store (a model) found it. A revoked key worked in that time. This is only partly fixed.

## Cause

While all devices are silent, three restored disks are identical to three current ones, and a station must start without its devices to hand
requests to its peers.

## Fix

Such a start [is saved](reported-loss-ends-at-restart.md), so restarts no longer make the loss permanent, and devices [answer without a
model](restore-without-model-accepts-revoked-key.md). The first device with a higher record stops the station. Nothing can tell before that.

## Cost

None beyond those pages'.

## Tests

`MemberTrustTest.KnownIssueRestoredBackupServesUntilADeviceAnswers`.
