# A restored data directory brought back an older HTTPS renewal, which then overwrote the newer one in the store

- **Found by.** An independent tester of the boards' fixes (a model).
- **How it showed.** After a backup from before the last `cooperative renew` was restored, the coordinator served a certificate with 15 days left instead of 395.
  An empty data directory then got that one too.
- **Cause.** The file always took precedence over [the store's copy](lost-data-restores-old-certificate.md).
- **Fix.** Of two verified chains, the one that expires later counts. A chain that this process has just got from `renew` always counts, so that a renewal made with a
  wrong clock can be corrected.
- **Cost.** The coordinator serves the backup's chain until it has the store.
- **Still open.** A renewal that expires earlier than the stored one is lost if the coordinator restarts before it has reached the store. Its file then looks
  like a restored one. No fix was tried; the file would have to name the renewal that it replaces. `test_renewal_without_the_store_outlasts_a_restart` is expected to fail.
- **Test.** `test_restored_renewal_yields_to_a_later_one_in_the_store`.

**Closed in 0.5.0.** A renewal succeeds only once the store has it, and a count orders renewals. Test: `test_restored_renewal_yields_to_a_later_one_in_the_store`.
