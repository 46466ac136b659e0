# Of two successors of a removed station, the loser was not reported

- **Found by.** An independent tester of the fixes to the registry and to upgrades (a model).
- **How it showed.** Two copies of the directory each created a new `south` after the first was removed, and one changed an
  address before it synchronized. `cooperative sync` succeeded while the other `south` accepted a revoked key.
- **Cause.** Both inherited the removed station's creation time, by which [a merge tells concurrent stations
  apart](unlisted-station-misses-revocations.md).
- **Fix.** The successor of a removed station has its own creation time.
- **Cost.** None.
- **Test.** `RegistryTest.ConcurrentSuccessorOfARemovedStationIsDisplaced`.
