# A copy of the registry with a clock ahead undid a revocation

- **Found by.** An independent tester of the fleet (a model).
- **How it showed.** A revoked key worked again after the other computer's `cooperative sync`.
- **Cause.** The higher serial wins, and a serial was the signer's clock. A key's own serial was a time too, so a revocation of
  its name could miss it.
- **Fix.** A revocation's serial is the next multiple of 2^40, which no clock reaches. A new key's serial follows only from the
  revocations of its name that the signer has, but see
  [name-revocation-misses-reissued-key](name-revocation-misses-reissued-key.md). Earlier revocations of keys are signed again at
  the next synchronization.
- **Rejected or wrong.** Comparing `is_revoked` before the serial would need new rules in the store and on every station, and
  would forbid a new station under a removed name.
- **Cost.** No format changes, and older stations obey. A key that a stale copy creates offline for a revoked name is refused.
- **Test.** `RegistryTest.OnlyACopyThatHasARevocationCanSignALaterRecord`, and `tests/cooperative/test_member_keys.py`,
  `test_copy_with_a_wrong_clock_undoes_no_revocation`.
