# A paused station never moved a job between peers

- **Found by.** An independent tester of the fleet (a model), by reading. Simulated stations showed it.
- **How it showed.** A background job stayed paused at a peer with foreground work, while another peer was idle.
- **Cause.** A coordinator looked for delayed jobs only while its own engine was ready.
- **Fix.** A paused one does so too, for the jobs that are at peers.
- **Cost.** None.
- **Test.** `FleetGeneratorTest.PausedStationMovesABackgroundJobFromAPeerWithForegroundWork`.
