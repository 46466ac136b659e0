# The proxy cancelled a peer's copy of a request whose stream had returned home

- **Found by.** An independent tester of the fleet (a model), by reading. A test with scripted stations showed it.
- **How it showed.** A stream moved to a peer and back. `DELETE` and `GET` of the request then went to the peer, so the client was told that it was cancelled while its stream went on.
- **Cause.** The proxy recorded each move to a peer, and no return.
- **Fix.** A stream that resumes at home ends the routing to the peer.
- **Cost.** None.
- **Test.** `test_proxy_cancels_a_request_at_the_station_that_streamed_it_last`.
