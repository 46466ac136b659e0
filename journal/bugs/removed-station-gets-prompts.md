# After a restart, a station sent prompts to a station that had been removed

**Found by** an independent tester of peer stations (a model).

**Symptom.** After a power cut with active requests, a removed station computed prompt and answer tokens for the restarted one.

**Cause.** A coordinator took its first peers from the registry file of its enrollment. The stored removal applied only at the next
500 ms tick after the store was read, and the log starts its jobs as soon as it is read.

**Fix.** A coordinator of a cooperative starts without peers, and gets them once it has read the store. A running coordinator had the same
gap of one tick, for example on its return from a partition. The fleet therefore also asks the mirror for a peer's removal before it
places a job there or believes a message.

**Cost.** A restarted coordinator links to other stations up to 0.5 s after it has read the store. Until a restarted station has its store,
the others show it as unreachable, not as paused.

**Tests.** `test_restarted_coordinator_never_has_a_removed_peer` in `tests/cooperative/test_cooperative_restarts.py`,
`RegistryReplicaTest.ARestartedCoordinatorReportsItsPeersOnlyAfterReadingTheStore` and
`FleetGeneratorTest.RemovedPeerGetsNoJobAndSuppliesNoTokenWhileItIsStillConnected`.
