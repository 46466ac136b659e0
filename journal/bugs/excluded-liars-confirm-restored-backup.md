# Excluded liars could confirm a restored backup

- **Found by.** A developer (a model), while checking whether a station with a lower k can [confirm a restored backup](restored-backup-serves-without-devices.md). A test on real etcd members showed it.
- **How it showed.** With two excluded liars, k answers confirmed the store. The liars' own answers counted, so they and k - 2 honest devices that had missed a write were enough, and a revoked key would have worked.
- **Cause.** An exclusion lowered the required count, but an excluded device is still a witness.
- **Fix.** Answers of excluded devices do not count towards the lowered number. Any k others include one that has each write which n - k + 1 devices have confirmed.
- **Cost.** None: the station needs those devices for a token anyway.
- **Test.** `MemberTrustTest.KnownIssueLowerKConfirmsARestoredBackupButExcludedLiarsDoNot`, whose last check is expected to fail, and `ApiHandlerTest.ExcludedLiarsNeedNotConfirmTheStore`.

## Still open: a backup from a time with a lower k

Such a backup needs only that k + f answers, and all of them can be from devices that missed the later writes. The first device with a later record stops the store.

No rule can close this and keep the station's promises. Let S be the devices that are left at time T, fewer than the configured k + f.

| | Station A | Station B |
|---|---|---|
| After T | The power fails | S is switched off, and a key is revoked. The voters' cards are restored from T, and only S is switched on |
| The voters' disks | Those of T | Those of T |
| The records of S | Those of T | Those of T |

The voters have the same input in both, and no clock is trusted. A must serve its users, so B does, with the revoked key. Only two changes avoid that:

| Change | Result |
|---|---|
| A does not serve: every start needs the configured k + f | Tried. It closes the case, and `StartWithoutDevicesIsConfirmedByThoseThatTheStationComputesWith` fails: after one power cut, a station that has re-encoded serves nobody until a technician comes |
| B does not revoke: a write needs a record on a device of S | A key then cannot be revoked while S is off or dead, so it stays valid without any backup |

Both make an ordinary fault worse. The open case needs a restore of all voters while every device that has the later writes is off.
