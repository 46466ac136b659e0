# The page asked only one coordinator of a peer for its audit

- **Found by.** An independent tester of the clients (a model).
- **Symptom.** A peer's coordinator miscomputed an answer and died. The other two had the correction, and the page still showed the wrong text with "Audit pending".
- **Cause.** `fetchJson` repeated a given origin in every attempt. Audits, corrections, exports and cancellations used it, and the receipt had one attempt.
- **Fix.** All of them use `fetchBody`, which tries each coordinator of that peer.
- **Cost.** While the serving coordinator is silent, each call first waits for its timeout: 5 s, or 30 s for a receipt.
- **Test.** `test_audit_at_a_peer_survives_its_serving_coordinator`.
