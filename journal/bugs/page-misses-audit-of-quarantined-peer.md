# The page cannot ask a peer in quarantine for its audit

- **Found by.** An independent tester of the clients (a model).
- **Symptom.** A peer serves an answer during an outage, and the home station puts it in quarantine before the page has read the audit. The page then cannot read the request's record, so the note stays "Audit pending" until the peer is released.
- **Cause.** `/v1/peers` omits a peer in quarantine, and the page sends its key only to listed peers. It cannot tell that peer from a removed one, which must not get the key.
- **Status.** Open, and no fix was tried. One needs a separate list in `/v1/peers`, because earlier clients send new questions to every entry of `peers`.
- **Test.** `test_page_reads_its_record_at_a_quarantined_peer` is expected to fail.
