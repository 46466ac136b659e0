# During an upgrade, a peer station of the former version got a waiting constrained request refused

**Found by** an independent tester of peer stations (a model).

**Symptom.** A request with a schema reached an upgraded coordinator while the devices and the peer still ran 0.2.0. It was refused after the timeout,
although it should have waited for the devices' upgrade.

**Cause.** The ready peer made the upgraded coordinator `ready`, so it became the request's owner. The peer declined the newer mask version, and
the clock of a request with an owner runs.

**Fix.** A coordinator is `paused` whenever its own devices cannot generate; see
[ready-peer-hides-paused-owner](ready-peer-hides-paused-owner.md). A paused coordinator gets no request that waits for an upgrade, so its clock stands still.

**Cost.** Such a request waits for the devices' upgrade even if an upgraded peer could have run it.

**Tests.** `UpgradeFromFirstMaskTest.RequestWaitsForTheDevicesBesideTheLastFormerVoterAndAReadyPeer` has the whole scenario.
`FleetGeneratorTest.PausedStationDelegatesEverythingAndStillReportsItsPause` and
`DelegationTest.RequestsAvoidAPausedCoordinatorThatHasAPeer` check the reported state. `HeartbeatCodecTest` covers coordinators of earlier versions.
