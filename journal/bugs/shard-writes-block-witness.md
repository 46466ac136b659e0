# Witness records waited behind all shard writes

- **Found by.** An independent tester of the limits (a model).
- **How it showed.** With one coordinator down, submissions got 503 throughout a re-encoding onto cards of 10 MB/s.
- **Cause.** Each downloaded shard was queued at once on the one background thread, in front of the witness's write.
- **Fix.** That thread gets one shard at a time, so a record waits for at most one.
- **Cost.** None known.
- **Test.** `ShardStoreTest.WitnessRecordWaitsForAtMostOneShardOnASlowDisk`.
