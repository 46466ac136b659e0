# A wait for disks hides the broken link of a new owner

- **Found by.** The simulator, in seed 20460000433 at 6df61465.
- **How it showed.** A client waited 3,709 ms for a token beside a sick coordinator, against the simulator's limit of 3,150 ms. No token was wrong.
- **Cause.** Coordinator 2's link to the devices flapped. It was idle and ready when the link failed again, and the balancer moved an answer to it 0.3 s later. The session asked the devices to load its
  blocks from their disks. A temporary log line showed it waiting for all nine from then until they counted as unavailable, 3 s after the failure. That wait opens no round, and only slow rounds demote
  a coordinator whose store and processor work. At the link's first failure, with open rounds, the demotion took 1.1 s.
- **A second seed.** 5460001871 has the same move and a gap of 3,371 ms without disk caches. No round stalled there either, and what its session waited for was not examined.
- **Fix.** An owner that has running jobs and no rounds lags once its pings take 1 s, and three times as long as a peer's. Seed 5460002901, which had not been examined, passes too.
- **Tests.** `FindLagCauseTest.UnansweredPingsShowTheBrokenLinkOfAnOwnerWithoutRounds`, and `SimulatorTest.NewOwnerWithABrokenLinkIsDemotedWithoutARound`, which replays the three seeds.
