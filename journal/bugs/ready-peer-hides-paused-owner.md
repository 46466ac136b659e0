# A coordinator without devices reported `ready` because a peer station was ready, and got requests that it could not run

**Found by** an independent tester of peer stations (a model).

**Symptom.** One coordinator lost its links to the devices, and the only peer had too little memory for a chat's default
`max_tokens`. The coordinator still got a third of the new requests. They were refused with "0 of 4 devices are ready", beside two
healthy coordinators.

**Cause.** `FleetGenerator::OnStatus` moved the engine's pause reason into a second field whenever any peer was ready. The state `ready`
thus had two meanings, and the assigner, the model changer and the upgrade all read it as "the devices work".

**Fix.** `pause_reason` is always the engine's own. A separate field gives the longest job that a peer would accept now. The assigner
prefers ready coordinators, then impaired ones, and among paused ones those whose peer can run the request in question. A queued request's
clock stands still while peers answer for the station. Heartbeats of 0.2.0 and 0.3.0 carry the hidden reason too, so a new coordinator
reports those coordinators as `paused` as well.

**Rejected.** Making each reader look at the second field leaves the mistake open for the next reader, and `/v1/status` would still have
reported the wrong state to the commands.

**Cost.** A coordinator that only delegates is `paused` in `/v1/status`. While another one can generate, its links to peers are unused.

**Tests.** `DelegationTest` and `HeartbeatCodecTest` in `src/coordinator/control/scheduling/delegation_test.cc`, and
`FleetGeneratorTest.PausedStationDelegatesEverythingAndStillReportsItsPause`, whose earlier form asserted the hidden pause.
