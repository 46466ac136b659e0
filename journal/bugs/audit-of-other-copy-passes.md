# The page and the proxy reported the audit of another station's copy

- **Found by.** An independent tester of the last fixes (a model). It needs a faulty coordinator, and an outage of each station.
- **How it showed.** A stream continued at a peer that miscomputed, and the home station later finished its own copy. With the peer down, the proxy gave that copy's `"audit": "passed"`.
  The page detected the different tokens, but also showed "Audit passed", and Continue removed its warning.
- **Cause.** Both copies have one id, and the clients took either one's audit for that of their tokens.
- **Fix.** The proxy answers 503 unless the peer that served a request gives its record or receipt. The page treats different tokens as a failed audit, which also removes Continue.
- **Cost.** Through the proxy, such a record is unavailable while that peer is down or removed. The page also rejects its text if the home station's copy was the wrong one.
  A later tester (a model) showed two needless cases: the page does not fetch that copy's correction, and the 503 stays after the proxy has replayed the whole stream from home. The fix stays, because a false pass is worse.
  `test_page_follows_the_correction_of_a_diverged_copy` and `test_proxy_gives_the_record_of_a_copy_that_it_has_replayed` are expected to fail.
- **Open.** The proxy knows the serving peer only of its recent requests, and not after a restart. The call has only the id, and the home station was dark when the answer left, so neither can tell which copy the client has. Only a proxy with durable state could, which was not built.
  The record's `computed_at` and text show which copy it describes. `test_restarted_proxy_gives_no_record_of_another_copy` is expected to fail.
- **Tests.** `test_proxy_gives_no_record_of_another_copy` and `test_page_resumes_only_a_copy_that_has_its_tokens`.
