# A model switch ended without devices because a busy peer station had the new model

**Found by** an independent tester of the maintenance commands (a model).

**Symptom.** `is_switching_model` became false while no device had its shards, and the 2 of 25 requests for which the peer had no room were refused.

**Cause.** That of [model-install-refuses-with-peer](model-install-refuses-with-peer.md), which another tester found independently.

**Fix.** A coordinator is `paused` whenever its own devices cannot generate; see
[ready-peer-hides-paused-owner](ready-peer-hides-paused-owner.md).

**Cost.** Requests wait for the end of the switch even if a peer could have run them.

**Tests.** `FleetGeneratorTest.PausedStationDelegatesEverythingAndStillReportsItsPause` and
`DelegationTest.RequestsAvoidAPausedCoordinatorThatHasAPeer` check the reported state. `test_model_switch_waits_for_the_devices_although_a_peer_has_the_model` in
`tests/fleet/test_fleet_maintenance.py` changes the model of a real station.
