# Repeated registry records delayed a revocation on a slow link

- **Found by.** An independent tester of the fleet (a model).
- **How it showed.** A link of 256 kbit/s carried 2.2 MB for a registry of 0.12 MB, and the peer accepted a revoked key for over
  45 s.
- **Cause.** Each summary from the receiver made the sender queue every bucket that had not arrived yet.
- **Fix.** A bucket is sent once on a connection, and again only when it changes.
- **Cost.** None.
- **Test.** `RegistryReplicaTest.OnlyAStationOfTheCooperativeGetsRecordsAndGetsThemOnce`.
