# Three restored voters serve their old content until a device answers

An independent tester of the store (a model) found it. A revoked key worked in that time. This is only partly fixed.

## Cause

While all devices are silent, three restored disks are identical to three current ones.

## Fix

Such a start [is saved](reported-loss-ends-at-restart.md), so restarts no longer make the loss permanent, and devices [answer without a
model](restore-without-model-accepts-revoked-key.md). The first device with a higher record stops the station.

## Why the rest has no fix

Compare a station whose three disks were restored from images of time T with one whose power failed at T. With silent devices, the voters read
the same bytes and receive the same messages in both, and no clock is trusted. They must act alike in both. The manual
[promises](../../docs/design/store.md#lost-revisions) that the second station starts after 20 s, so that it can hand requests to its peers. The
first therefore starts too.

## Rejected approaches

- **Waiting for k + f devices** closes the loss, and breaks that promise at every power cut after which too few devices return. Blank boards
  could then not be approved either, because an approval needs the store.
- **Serving only the administrator** until then breaks the same promise, because only users' requests go to peers.
- **Recognizing a copy** by its files' inode numbers or change times misses an image of a card, and takes a moved data directory for a backup.
- **A peer station as a witness** helps only while its link works, and a station must work without its peers.

## Cost

None beyond those pages'.

## Tests

`MemberTrustTest.LimitRestoredBackupServesUntilADeviceAnswers`.

## Closed for users in 0.6.0

Clients now go to a peer station themselves, so the second rejected approach became cheap. Until k + f devices have answered a start, users' keys get 503 on every route but the diagnostic ones.
A station that has re-encoded or has excluded liars needs only as many devices as a token does, because it would otherwise never serve again. The first version overlooked the exclusions:
an independent tester (a model) showed that 7 of 11 devices, with both liars excluded, then served no user after a power cut.

**Cost.** After a power cut of all voters, a station with fewer devices than that no longer hands users' requests to its peers. Stock clients without `codedlm proxy` get 503. A station whose devices are up loses nothing.

**What remains,** by the argument above: the backup's administrator's key works until a device answers, because an operator must be able to approve blank boards. A write that no device has learned is lost without a report.

**Tests.** `MemberTrustTest.RestoredBackupIsNeverConfirmedByTheDevices` and `StartWithoutDevicesIsConfirmedByThoseThatTheStationComputesWith`, and `test_restored_backup_serves_no_user_while_the_devices_are_off` in
`tests/boards/test_restored_backup.py`. `test_restored_backup_refuses_the_replaced_administrator_key_while_the_devices_are_off` there is expected to fail.
