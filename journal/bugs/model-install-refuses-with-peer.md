# A peer station with the new model ended a model switch before any device had its shards

**Found by** an independent tester of peer stations (a model).

**Symptom.** From the second station of a cooperative on, `model install` exited with 0 at once. 9 of 12 waiting requests, for which the peer had no
room, were refused.

**Cause.** `CanAnswerWithModel` takes a `ready` coordinator as proof that the devices have the model, and a ready peer made a paused coordinator
`ready`. The end of the switch started the refusal clocks.

**Fix.** A coordinator is `paused` whenever its own devices cannot generate; see
[ready-peer-hides-paused-owner](ready-peer-hides-paused-owner.md). The switch therefore lasts until the devices have the model.

**Cost.** Requests wait for the end of the switch even if a peer could have run them.

**Tests.** `FleetGeneratorTest.PausedStationDelegatesEverythingAndStillReportsItsPause` and
`DelegationTest.RequestsAvoidAPausedCoordinatorThatHasAPeer` check the reported state. `test_model_switch_waits_for_the_devices_although_a_peer_has_the_model` in
`tests/fleet/test_fleet_maintenance.py` changes the model of a real station.
