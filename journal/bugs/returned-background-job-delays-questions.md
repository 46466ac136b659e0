# A peer that returned background jobs got no questions for up to 10 minutes

- **Found by.** An independent tester of the fleet (a model), by reading. Simulated stations showed both parts.
- **How it showed.** A peer's own batch filled its memory, so it returned each background job of a paused station. Five minutes later that station did not send it a question, for which it had room.
  A full peer also returned a question before an older background job.
- **Cause.** All jobs shared one retry delay for each peer, and a host chose the job to return by its age alone.
- **Fix.** A returned background job delays only background jobs. A host returns its background jobs first.
- **Cost.** None.
- **Test.** `FleetGeneratorTest.ReturnedBackgroundJobsDelayNoForegroundJob` and `FullHostReturnsABackgroundJobBeforeANewerForegroundJob`.
