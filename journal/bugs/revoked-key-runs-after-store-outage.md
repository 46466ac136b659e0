# A revoked key started and cancelled requests at a coordinator whose store had stalled

**Found by** an independent tester who checked recorded client histories (a model).

**Symptom.** One coordinator's etcd member stalled for 5 s while a user's key was replaced. 3.5 s after the acknowledged revocation, the old
key got an answer from that coordinator, and cancelled a request of the new key.

**Cause.** A key passed on a mirror that was not current. The routes then waited for the store, and never looked at the key again. The
assigner cancels the requests of a revoked user, but the user had a valid key again.

**Fix.** Three checks, for three timings:

- A `POST` or `DELETE` with a user's or a member's key needs a current mirror. That covers every call that starts after a revocation.
- Each request route checks the key again after it has waited for the store. That covers the reads.
- A submission's transaction has a condition on the user's key record. That covers a call that was checked before the revocation and
  commits after the new key. A member's key is its own user, so the assigner's cancellation already covers it.

**Rejected.** Refusing reads without the store would end the reading of finished answers during an outage. Such a mirror has only
answers from before the revocation.

**Cost.** One more condition in a submission's transaction, and two more signature checks for a member's submission.

**Tests.** `ApiHandlerTest.WriteNeedsACurrentMirrorButAReadDoesNot`, `ApiHandlerTest.KeyIsCheckedAgainAfterARouteHasWaitedForTheStore` and
`RequestLogTest.SubmissionFailsIfItsKeyIsReplacedBeforeTheCommit`.
