# A peer station that was slow for a moment got no job for an hour

- **Found by.** `test_peer_returns_its_hosted_requests_when_its_model_changes`, once, on an overloaded host.
- **How it showed.** With 15 clients, one of two ready peers saved no cache block for four minutes, while the other saved about 800.
- **Cause.** A station measures its pass time only while it has jobs, and keeps the sample for an hour. One that gets no job because
  of its sample therefore cannot correct it. Since 2c465881 a pass counts 7 rows of overhead instead of 2, so beside stations with 7 or 8 jobs
  a factor of 1.8 suffices, where it took 3.2 before. The logs do not have the samples, so this is inferred; the test below shows the effect.
- **Fix.** A station discards its sample once it has been idle for a minute in all while a peer had 4 or more jobs. A shorter age for
  every sample would also lose those that idle stations keep for a [surge](../surge.md).
- **Cost.** Under a lasting load, a station that is really slow gets some jobs again after each such minute, until it has a new sample. The surge was not measured again.
- **Test.** `FleetGeneratorTest.StationThatWasSlowIsTriedAgainAfterAMinuteBesideBusyPeers`.
