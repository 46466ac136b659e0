# Congested devices make an owner recompute its cache

- **Found by.** An independent tester of the engine (a model).
- **How it showed.** At k = 1, 96 requests continued one document that was not resident. The owner recomputed it about ten times, and 5 answers ended in 45 s. No token was wrong.
- **Cause.** A device with 32 MiB of unsent replies answers "not ready", as it does for a missing block, and the owner then counts its shares as lost. Fetch rounds are limited only for each session.
- **Open.** No fix was built. It needs a separate reply for congestion, or a limit on the bytes that an owner has requested.
- **Test.** `EngineCongestionTest.KnownIssueCongestedDevicesMakeTheOwnerRecomputeItsCache`.
