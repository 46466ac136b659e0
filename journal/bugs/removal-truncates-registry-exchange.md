# A removed station's revocations reached a reconnected station only in part

- **Found by.** An independent tester of the fixes to the operator's tools (a model).
- **How it showed.** One station got 40 revocations and its own removal while the other was cut off. After the link returned, the other stored the removal, but kept accepting 9 to 16 of the keys.
- **Cause.** A regression of [requesting buckets](every-peer-resends-registry.md) 16 at a time: once the removal had arrived, the receiver requested no more. Before that, all buckets came at once, but the removal was not the last either.
- **Fix.** A removed station sends every differing bucket without a request, and the removals last.
- **Cost.** A station can get one more copy of a record from each removed peer.
- **Test.** `RegistryCatchUpTest.RemovedPeerSendsItsRemovalAfterAllOtherRecords`.
