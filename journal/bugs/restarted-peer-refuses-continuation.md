# A restarted peer refuses a valid continuation

- **Found by.** The [promise check](../promise-check.md#the-checks-of-version-050), in the scenario `dark_station` with seed 208, at 6df61465.
- **How it showed.** 0.7 s after its start, a coordinator of the peer answered `POST /v1/continuations` with 403, "from no coordinator of a peer station". It had accepted the same continuation before its restart.
- **Cause.** A coordinator accepts keys as soon as it has read the store. `RegistryReplica` reports the peers only in its next tick, up to 0.5 s later, and until then `find_station_authority` knows no station.
- **Fix.** The first call that finds the store readable makes the registry report its peers, and the route answers 503 before that.
- **Test.** `RegistryReplicaTest.ARestartedCoordinatorReportsItsPeersBeforeItAcceptsKeys`.
