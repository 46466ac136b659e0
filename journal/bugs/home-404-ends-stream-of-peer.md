# The home station's 404 ended a stream that a peer had acknowledged

- **Found by.** An independent tester of the fleet (a model), at 0813c3b3.
- **How it showed.** A peer that sends no continuations was off for 3 s after the home station had returned, and the stream ended with `stream_lost`.
- **Cause.** Without a continuation, the home station's 404 was final.
- **Fix.** Once a peer has acknowledged the request, a 404 only moves the call on.
- **Cost.** A request that no station has is reported only after the retry time.
- **Test.** `test_home_station_does_not_end_a_stream_that_only_a_peer_knows`.
