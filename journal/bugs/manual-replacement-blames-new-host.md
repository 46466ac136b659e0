# A manually replaced coordinator was blamed for its predecessor's answer

- **Found by.** An independent tester of unattended operation (a model).
- **How it showed.** Outside a cooperative, a host miscomputed an answer, failed, and was replaced with `codedlm replace`. The later audit put the new host in quarantine.
- **Cause.** Only a coordinator of a cooperative recorded its admission, so the store did not know of the replacement.
- **Fix.** Every coordinator with a later generation records it, which also starts a new [cache epoch](../cache-epochs.md).
- **Wrong guess.** Recording it unconditionally. An admission ends a quarantine, so an upgrade would have released a faulty host that had replaced another under 0.5.0. Outside a cooperative, the record therefore waits for the release.
- **Cost.** The replaced coordinator's blocks are computed again.
- **Test.** `test_manual_replacement_revokes_the_blocks_of_the_former_host`.
