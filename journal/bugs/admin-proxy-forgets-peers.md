# A coordinator that restarted without its store erased the proxy's peers

- **Found by.** An independent tester of the fleet (a model), at 0813c3b3.
- **How it showed.** During a power cut, one coordinator started without a quorum. The proxy then deleted its list of peers, and members got 503.
- **Cause.** `/v1/peers` was an empty list until the registry had read the store.
- **Fix.** It is a 503 until then.
- **Cost.** A client gets no list of peers from that coordinator meanwhile.
- **Test.** `RegistryReplicaTest.ARestartedCoordinatorReportsItsPeersBeforeItAcceptsKeys`.
