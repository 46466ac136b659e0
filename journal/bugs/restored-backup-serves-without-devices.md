# Three restored voters serve their old content until a device answers

An independent tester of the store (a model) found it. A revoked key worked in that time.

## Cause

While all devices are silent, three restored disks are identical to three current ones.

## Fix

Such a start [is saved](reported-loss-ends-at-restart.md), so restarts no longer make the loss permanent, and devices [answer without a
model](restore-without-model-accepts-revoked-key.md). The first device with a higher record stops the station.

## Why the store must start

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

## Closed for users in 0.6.0

Clients now go to a peer station themselves, so the second rejected approach became cheap. Until k + f devices have answered a start, users' keys get 503 on every route but the diagnostic ones.
A station that has re-encoded or has excluded liars needs only as many devices as a token does, because it would otherwise never serve again. The first version overlooked the exclusions:
an independent tester (a model) showed that 7 of 11 devices, with both liars excluded, then served no user after a power cut.

**Cost.** After a power cut of all voters, a station with fewer devices than that no longer hands users' requests to its peers. Stock clients without `codedlm proxy` get 503. A station whose devices are up loses nothing.

**Tests.** `MemberTrustTest.RestoredBackupIsNeverConfirmedByTheDevices` and `StartWithoutDevicesIsConfirmedByThoseThatTheStationComputesWith`, and `test_restored_backup_serves_no_user_while_the_devices_are_off` in
`tests/boards/test_restored_backup.py`.

## Closed for the administrator's key in 0.6.0

The administrator's key was exempt, because an operator must be able to approve blank boards. A replaced key could therefore read the backup's prompts, answers and files, and approve boards.

**Fix.** The exemption is now for an operator token, a signature with the station's CA. No key change replaces that CA, so a backup cannot have an outdated one. The administrator's 503 asks for a token, and a command with the directory signs one.

**Wrong guess.** That the argument above covers this key too. It shows only that the voters cannot tell the two stations apart, but the callers differ: only the operator has the directory.
A first attempt therefore kept the key for the administrative routes, through which it could approve blank boards that confirm the store.

**Cost.** While the store is unconfirmed, which includes a new station before its devices run, administrative calls need the directory and a client of 0.6.0. Each takes three calls. The station page cannot approve a board then.
A `key create` whose reply is lost in that time fails, because the new key derives from the credential; revoke it and create it again.

**Tests.** `ApiHandlerTest.StoreThatNoDevicesHaveConfirmedServesOnlyAnOperatorToken`, and the other two tests in `tests/boards/test_restored_backup.py`.

## Why an unwitnessed write cannot be recovered or reported

Let a write follow the backup at time T while all devices are off, and let all three cards then be restored. No disk in the station has a trace of the write, and each has the bytes that it would have after a power cut at T. No rule can tell the two apart, even once all devices answer.

Only refusing such a write avoids that. Every revocation would then fail while the devices are off, and the key would stay valid without any backup.

`MemberTrustTest.KnownIssueRestoredBackupHidesAWriteThatNoDeviceHasLearned` shows it.
