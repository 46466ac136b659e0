# An impaired coordinator lost its own requests, and then took those of other stations

**Found by** an independent tester of peer stations (a model).

**Symptom.** A coordinator that ran 5% of the time offered itself as `ready`. Two answers of a healthy station took 67 s to 84 s there, and the
other ten 6 s to 13 s.

**Cause.** Offers depended on the engine's pause alone. Stalls and drains are known only to the request log, and memory damage was ignored.

**Fix.** Before each offer, the fleet asks the log whether the coordinator is impaired for any reason, or the station is drained. It then
returns its hosted jobs and offers no room.

**Cost.** A paused station whose only peer is impaired refuses its requests, where it used to get slow answers.

**Tests.** `FleetGeneratorTest.ImpairedCoordinatorReturnsItsHostedJobsAndTakesNoOthers`, and `test_drained_station_hosts_no_job` in
`tests/fleet/test_fleet_maintenance.py`.
