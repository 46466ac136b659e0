# A device read all its obsolete shards before a re-encoding

- **Found by.** An independent tester of the limits (a model), on 14 machines.
- **How it showed.** On cards of 10 MiB/s, a re-encoding of `13b` paused for 160 s longer, while devices read and hashed their old shards only to discard them.
- **Cause.** The shard's identity, which is in its first 128 bytes, was compared last.
- **Fix.** The device reads those bytes first. The digest and the identity of the whole file are still checked before a shard is used.
- **Cost.** One small read for each shard at a start.
- **Test.** `ShardStoreTest.ReadsOnlyTheHeadersOfShardsOfAnotherCode`.
