# The page cannot ask a peer in quarantine for its audit

- **Found by.** An independent tester of the clients (a model). The author of the fix (a model) found the other cases by reading, and tests showed them.
- **Symptom.** A peer served an answer during an outage, and the home station put it in quarantine before the page had read the audit. The note stayed "Audit pending", and a wrong answer was not corrected.
- **Cause.** `/v1/peers` omitted every peer that must get no prompt: one in quarantine, one with another model, and all with `keep_prompts_local`. Clients send their key only to listed peers, and could not tell these from a removed one. The proxy then returned the home station's record. `ask` reads no audit.
- **Fix.** `/v1/peers` lists them in `read_only_peers`, because earlier clients send new questions to every entry of `peers`. The page and the proxy use them only to read or cancel a request that they have there, never for a stream. A removed station is in neither list.
- **Related.** The page stopped requesting continuation updates once no peer was listed, so it left a peer in quarantine without comparing its tokens. It now requests them for every answer that has a continuation.
  The proxy asked its home station for a peer's correction, and got status 404. It now remembers the correction that a peer's record names.
- **Cost.** A new member of the response. A peer in quarantine gets the key with these calls, as it did with the request.
- **Tests.** `test_page_reads_its_record_at_a_quarantined_peer`, `test_proxy_reads_the_record_at_a_read_only_peer`, `test_dark_peer_with_another_model_is_not_listed`,
  `test_page_without_peers_requests_updates_at_a_resumption` and `test_proxy_reads_a_correction_at_a_peer`.
