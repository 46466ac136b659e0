# A revocation by name missed a replacement key from a computer whose clock was ahead

- **Found by.** An independent tester of the registry's fixes (a model).
- **How it showed.** A laptop that reached no station, with its clock two hours ahead, revoked a name and created a new key for it.
  The office then revoked the name, and the new key went on working.
- **Cause.** The registry kept one revocation for each name, and a replacement key was valid if its serial exceeded that one's time.
  The office knew neither the laptop's revocation nor its key, and its own revocation had an earlier time.
- **Fix.** Each revocation of a name also has a record of its own, with a random tag. A replacement key's id has the number of such
  records that its signer knew, and the tags of the last four. A station refuses the key if it has more records than that, or a recent one
  whose tag the key lacks, so a concurrent revocation wins. The former record and serial stay for stations of 0.3.0, and a
  synchronization revokes such a key by its own record, which 0.2.0 obeys too.
- **Rejected or wrong.** A count alone fails, because both copies count one. Refusing a key until the station has the revocation that it
  follows would stop a replacement at a disconnected station. A list of all tags would lengthen the key of a name that is replaced every week.
- **Cost.** One more record for each revocation by name, and about 9 to 31 more characters in a replacement key's id. A replacement is also
  lost if the other computer's revocation really came first. The command of 0.3.0 revokes such a key only by its name.
  Given the id or the key it fails, and for a bare id it wrongly adds that the key is revoked all the same; the guide says so.
- **Open.** A key of bounded length cannot identify every revocation. If the laptop has revoked one name more than four times without
  reaching a station, its key works until it synchronizes. The same holds at a station of 0.3.0. A key that the command of 0.3.0 creates has
  no history, so its clock still counts.
- **Failed attempt.** A station that lacked some of the key's revocations refused it for any record without a tag in the key. That closed the case, but
  `ARevocationOfANameCoversEveryConcurrentReplacementKey` then failed, because a disconnected station refused valid replacement keys. It cannot tell whether the
  signer knew a record that precedes the four tags.
- **Test.** `RegistryTest.ARevocationOfANameCoversEveryConcurrentReplacementKey`, and in `tests/cooperative/test_member_keys.py`,
  `test_name_covers_a_replacement_key_from_a_copy_with_a_wrong_clock` and `test_sync_revokes_a_concurrent_replacement_key_for_earlier_versions`.
  `RegistryTest.KnownIssueKeyAfterManyOfflineRevocationsIsOrderedByClocks` is expected to fail.

Closed in 0.5.0 ([member-revocations](../member-revocations.md)): a key lists all revocations of its member. `RegistryTest.ARevocationOfAMemberCoversEveryConcurrentReplacementKey` includes the former expected failure.
