# A revocation with the serial of an active record was never stored

- **Found by.** An independent tester of the core (a model).
- **How it showed.** One coordinator refused the key, and after a restart none did.
- **Cause.** The registry let a revocation win a tie, but the store compares only serials.
- **Fix.** A revocation no longer shares its serial with an active record; see
  [revocation-undone-by-older-record](revocation-undone-by-older-record.md).
- **Cost.** None.
- **Test.** `RegistryTest.OnlyACopyThatHasARevocationCanSignALaterRecord`.
