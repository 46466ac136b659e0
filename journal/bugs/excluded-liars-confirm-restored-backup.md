# Excluded liars could confirm a restored backup

- **Found by.** A developer (a model), while checking whether a station with a lower k can [confirm a restored backup](restored-backup-serves-without-devices.md). A test on real etcd members showed it.
- **How it showed.** With two excluded liars, k answers confirmed the store. The liars' own answers counted, so they and k - 2 honest devices that had missed a write were enough, and a revoked key would have worked.
- **Cause.** An exclusion lowered the required count, but an excluded device is still a witness.
- **Fix.** Answers of excluded devices do not count towards the lowered number. Any k others include one that has each write which n - k + 1 devices have confirmed.
- **Cost.** None: the station needs those devices for a token anyway.
- **Still open.** A backup from a time with a lower k needs only that k + f answers, and all of them can be from devices that missed the later writes. The voters then read the same bytes and get the same answers as after a power cut of
  a station that has only those devices left, which must serve its users. The first device with a later record stops the store.
- **Test.** `MemberTrustTest.KnownIssueLowerKConfirmsARestoredBackupButExcludedLiarsDoNot`, whose last check is expected to fail, and `ApiHandlerTest.ExcludedLiarsNeedNotConfirmTheStore`.
