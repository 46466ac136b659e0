# Congested devices make an owner recompute its cache

- **Found by.** An independent tester of the engine (a model).
- **How it showed.** At k = 1, 96 requests continued one document that was not resident. The owner recomputed it about ten times, and 5 answers ended in 45 s. No token was wrong.
- **Cause.** A device with 32 MiB of unsent replies answers "not ready", as it does for a missing block, and the owner then counts its shares as lost. Fetch rounds are limited only for each session.
- **Fix.** A device keeps its replies until the coordinator has read enough. An owner queues its cache rounds in a `CacheRoundQueue`, so that it also stays below the device's other two limits, of 1,024 rounds and 32 MiB of input.
- **Rejected without a trial.** A separate reply for congestion: each such reply would fail a whole pass, and a liar could repeat it forever.
- **Cost.** A cache round can wait for earlier ones of its priority. The limit of 4 MiB for each device is about 0.2 s of a gigabit link at k = 6.
- **Tests.** `EngineCongestionTest.DevicesWithFullSendQueuesKeepTheirShares` and `CacheRoundQueueTest`. The tester's script passes.
