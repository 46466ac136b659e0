# A station on a slow link sends its new records to every peer

- **Found by.** An independent tester of the fixes to the operator's tools (a model).
- **How it showed.** An import of 1,000 members and 8 revocations reached only one station, whose link returned at 256 kbit/s. Its 12 peers all refused the keys after 16 to 57 s, and the link carried 0.6 to 1.9 MB. With one peer it took 4.8 s and 0.15 MB.
- **Cause.** All peers request the same buckets at the same time from the only station that has them. It is the reverse direction of [an earlier bug](every-peer-resends-registry.md), and took as long before that fix.
- **Fix.** Open. `codedlm cooperative sync` gives the records to each station that the operator's computer reaches.
- **Failed attempt.** In 183e909, a station first requested only the revocations of each differing bucket, and then the buckets in an order of its own, four at a time.
  The case above took 1.7 to 3.8 s instead of 22 to 37 s, and 12 to 16 s with the order alone. An independent tester of that change (a model) found two regressions, and it was reverted.
  - All revocations were in one frame. With 3,200 revoked names it exceeded 1 MiB, and the peer got no record at all. One frame for each bucket fixed that.
  - Every peer also fetched the revocations that it already had. With 300 of those and an import of only 100 members, a new revocation took 29 to 34 s, against 8, 9, 17 and 37 s before.
    Revocations accumulate, so that case is the more likely one. A separate hash for each bucket's revocations would avoid it, and was not built.
- **Test.** `RegistryCatchUpTest.KnownIssueSlowSourceSendsItsRecordsToEveryPeer`, which expects the failure.

Closed in 0.5.0 ([member-revocations](../member-revocations.md)): revocations have a summary of their own, and members are paced. The tests are in `RegistrySourceTest`.
