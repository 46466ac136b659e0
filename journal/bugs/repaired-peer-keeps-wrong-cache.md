# A repaired peer answered wrongly from its faulty coordinator's cache

- **Found by.** An independent tester of the fixes (a model), before the release of 0.6.0.
- **How it showed.** After the repair and both releases, each answer of the peer that reused an earlier prefix was wrong, also after a power cut. The peer went [into quarantine](faulty-peer-keeps-getting-jobs.md) again each time.
- **Cause.** The audit had failed at the home station, so the peer had purged nothing. Releasing a coordinator that was not in quarantine did nothing, and no other command purged.
- **Fix.** A release always starts a new [cache epoch](../cache-epochs.md). The guide and the command that releases a peer name that step.
- **Rejected.** A new cache scope for the home station's jobs. The peer's own users and its other peers would still reuse a wrong system prompt.
- **Cost.** A repeated release recomputes that coordinator's blocks again. If the peer's operator omits the step, the next audit puts the peer into quarantine again.
- **Test.** `test_faulty_peer_gets_no_jobs_until_its_release`.
