# A peer outside the cooperative received the members' names

- **Found by.** An independent tester of the clients (a model).
- **How it showed.** A station that was a peer only through a fleet file got every record of the registry.
- **Cause.** Any peer that sent a summary counted as a replica.
- **Fix.** Records and summaries go only to stations that the registry lists.
- **Cost.** An adopted station that was a peer through a fleet file gets records only after the `cooperative sync` that the guide
  already asks for.
- **Test.** `RegistryReplicaTest.OnlyAStationOfTheCooperativeGetsRecordsAndGetsThemOnce`.
