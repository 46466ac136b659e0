# The home station's shorter copy ended a stream that a peer had continued

- **Found by.** An independent tester of the fleet (a model), by reading. Tests with scripted stations showed it.
- **How it showed.** A peer continued an answer and then failed, and the client asked its returned home station. If that had refused its copy, its 400 for `Last-Event-ID` ended the stream, although the peer returned.
  If the copy was running, the proxy and `ask` gave up after 60 s of 503, which is about 200 tokens at 0.3 s each.
- **Cause.** The clients took the 400 for final, and could not tell a copy that catches up from a station that is down.
- **Fix.** Once a peer has served the request, a 400 only moves the call on, as a 404 does. The 503 names the request, which restarts the retry time.
  The home station can also stream its refusal as an error event: with Responses and Messages, or if its copy has all of the client's tokens. That event also moves the call on, and counts as a failure, so the retry time ends the attempts.
- **Cost.** If the peer never returns, the error for a refused copy comes after the retry time, and the page retries until it is stopped.
  A proxy of 0.5.0 without peers repeats such a resumption without a pause, until the copy has caught up.
- **Not chosen.** A stream that waits instead of the 503. The client would stay at the slower copy after the peer had returned.
- **What failed.** With only the header, the proxy retried without a pause, because such a 503 also reset its count of failures.
- **Test.** `test_refused_home_copy_does_not_end_a_stream_that_a_peer_has` for the proxy and the page, `test_home_refusal_ends_a_stream_that_no_peer_resumes`, `test_proxy_waits_beyond_its_retry_time_for_a_copy_that_catches_up` and `ApiHandlerTest.ResumeBeyondTheStoredTokensCanBeRetriedWhileTheAnswerRuns`.
