# `key revoke` missed a name in Turkish capitals

- **Found by.** Suspected from reading, and reproduced by an independent tester of the clients (a model).
- **How it showed.** `key revoke IŞIK` failed, said that such a key "is revoked all the same", and left the key of "Işık" active.
  `key create IŞIK` failed too, because that name had a key.
- **Cause.** Only the [search for known names](member-list-misread.md) equated the forms of i.
- **Fix.** The selection of keys, also by `request cancel --user`, and the [records of a name's
  revocations](name-revocation-misses-reissued-key.md) equate them too.
- **Cost.** If an earlier version gave keys to two names that differ only in those letters, either name revokes both. An id revokes one.
- **Test.** `RegistryTest.TurkishCapitalsSelectAndRevokeAName`, and `tests/cooperative/test_member_keys.py`,
  `test_revocation_finds_a_name_in_turkish_capitals`.
