# Beside an upgraded peer station, `codedlm upgrade` took the wrong order and ended constrained requests

**Found by** an independent tester of peer stations (a model).

**Symptom.** The command upgraded all three coordinators before the devices, without a drain, and exited with 0. All three acknowledged
requests with a schema ended as `invalid_answer`. That would hit every station of a cooperative after the first.

**Cause.** The ready peer made the upgraded coordinators report `ready` although they had no devices, so the last former coordinator
seemed safe to restart.

**Fix.** A coordinator is `paused` whenever its own devices cannot generate; see
[ready-peer-hides-paused-owner](ready-peer-hides-paused-owner.md).

**That was not enough.** The order became right, but one of four requests was still lost. `resume` asked the former coordinator for its own
state, which a released version still reports wrongly, and let it acknowledge another request. The commands now take every state from an
upgraded coordinator; see [upgrade-ends-constrained-requests](upgrade-ends-constrained-requests.md).

**Cost.** None beyond that of those two fixes.

**Tests.** `FleetGeneratorTest.PausedStationDelegatesEverythingAndStillReportsItsPause` and
`HeartbeatCodecTest.DelegatingCoordinatorOfAnEarlierVersionIsPaused`. The whole upgrade beside a peer needs a released program, and is
not among the default tests.
