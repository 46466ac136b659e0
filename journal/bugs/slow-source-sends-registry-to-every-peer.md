# A station on a slow link sent its new records to every peer

- **Found by.** An independent tester of the fixes to the operator's tools (a model).
- **How it showed.** An import of 1,000 members and 8 revocations reached only one station, whose link returned at 256 kbit/s. Its 12 peers all refused the keys after 16 to 57 s, and the link carried 0.6 to 1.9 MB. With one peer it took 4.8 s and 0.15 MB.
- **Cause.** All peers requested the same buckets at the same time from the only station that had them, and a revocation arrived only with its bucket. It is the reverse direction of [an earlier bug](every-peer-resends-registry.md).
- **Fix.** A station first requests only the revocations of the buckets that it lacks. It then requests the buckets in an order of its own, at most 4 at a time from a peer instead of 16, so that the peers get most from each other. A reconstruction of the case with 13 stations took 22 to 37 s before, and takes 1.7 to 3.8 s, in three runs each.
- **Insufficient attempt.** The order and the lower limit alone gave 12 and 16 s.
- **Cost.** One more field. The revocations of a differing bucket are sent twice, and the delay still grows with their number and that of the peers. A whole registry from one peer takes 16 round trips instead of 4. Peers up to 0.3.0 still get every differing bucket, in no such order.
- **Tests.** `SlowRegistrySourceTest.RevocationPrecedesTheImport` and `PeersGetMostRecordsFromEachOther`. They replace a test that was expected to fail, which allowed two copies on a link without a rate limit. With a limit, the source sends 11 peers 3.5 copies instead of 11.
