# A stale copy of the directory undid a station's removal

- **Found by.** An independent tester of the fleet (a model).
- **How it showed.** After `enroll` with another address and a sync, the removed station was a peer again, and accepted member
  keys.
- **Cause.** The stale copy signed an active record with a later time than the removal.
- **Fix.** That of [revocation-undone-by-older-record](revocation-undone-by-older-record.md): only a copy that has the removal can
  sign a later record, and it refuses to for the same CA. `cooperative remove` fails if a new station has taken the name
  meanwhile.
- **Cost.** None.
- **Test.** `RegistryTest.OnlyACopyThatHasARevocationCanSignALaterRecord`.
