# A restarted or replaced coordinator listed no peers

- **Found by.** An independent tester of the fleet (a model), who saw an empty `/v1/peers` for 0.3 to 2.3 s after a restart, and read the case without a model.
- **How it showed.** A client that asked then deleted its saved list, and had no peer for an outage before its next refresh.
- **Cause.** A coordinator learned the peers' addresses only from its own connections, or from the summaries that the others forward every 5 s. Without a model, it took every peer's model for another one.
- **Fix.** A coordinator sends its current summaries to each coordinator of its station that connects. One without a model answers 503, so the client asks the next.
- **Cost.** One frame for each peer at each connection.
- **Open.** Only the coordinators' memory has the peers' addresses. After a restart of all of them, a peer is listed only once it has been heard, and a client that asks earlier drops it until its next refresh.
  `HealthExchangeTest.KnownIssueRestartOfAllCoordinatorsForgetsASilentPeersAddress` shows it. A fix needs the addresses and key proofs in the store, or a list entry that tells each client to keep what it has. Neither was tried.
- **Not chosen.** A 503 until every peer has been heard. With one dark peer, clients would take their restarted station for dark.
- **Test.** `HealthExchangeTest.ConnectingCoordinatorGetsThePeersSummariesAtOnce` and `ApiHandlerTest.CoordinatorWithoutAModelReportsNoListOfPeers`.
