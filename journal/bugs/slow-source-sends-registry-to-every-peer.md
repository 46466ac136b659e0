# A station on a slow link sends its new records to every peer

- **Found by.** An independent tester of the fixes to the operator's tools (a model).
- **How it showed.** An import of 1,000 members and 8 revocations reached only one station, whose link returned at 256 kbit/s. Its 12 peers all refused the keys after 16 to 57 s, and the link carried 0.6 to 1.9 MB. With one peer it took 4.8 s and 0.15 MB.
- **Cause.** All peers request the same buckets at the same time from the only station that has them. It is the reverse direction of [an earlier bug](every-peer-resends-registry.md), and took as long before that fix.
- **Fix.** Open; none has been tried. The source would have to serve each bucket once, and the peers announce it to each other sooner than every 4 s. `codedlm cooperative sync` gives the records to each station that the operator's computer reaches.
- **Test.** `RegistryCatchUpTest.KnownIssueSlowSourceSendsItsRecordsToEveryPeer`, which expects the failure.
