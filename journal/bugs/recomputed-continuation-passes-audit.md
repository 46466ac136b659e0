# A continued answer passed its audit although the client had other tokens

- **Found by.** An independent tester of the fleet (a model).
- **How it showed.** A miscomputing coordinator streamed 20 tokens with log probabilities and lost power. The peer's stream ended normally, and its audit passed.
- **Cause.** A continuation has no log probabilities, so the peer computed its tokens again and suppressed them without a comparison. The same held beyond 8,192 tokens. A slow reader, or one that had continued once, could also have tokens that its continuation lacked.
- **Fix.** The request stores the signed tokens as `expected_answer`. At the first difference the owner commits the client's token, as a peer station's, and refuses the request. The audit then fails by its usual rules, blames no local coordinator, and adds a correction. An unsent update now grows to cover every token before its event, and a resumed stream holds its first update until it covers `Last-Event-ID`.
- **Cost.** The new field needs cluster version 6, so such a continuation waits during a rolling upgrade. The token that ends an answer is in no continuation, because 0.5.0 would store it as an ordinary one, and is not compared.
- **Test.** `ContinuedAnswerTest.RecomputedTokenThatDiffersFromTheClientsFailsTheAudit`, `ContinuationTest.UnsentUpdateCoversTheLaterTokensToo` and `test_peer_signs_no_continuation_that_lacks_tokens_of_the_client`.
- **What failed.** A comparison in the stream was rejected on paper: a resumption at another coordinator would skip it, and the stored request would still pass.
