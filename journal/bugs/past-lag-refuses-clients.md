# A past lag of the replica refuses clients

- **Found by.** A review of the source (a model).
- **How it showed.** One lag of 1.7 s gave status 503 for 3 to 300 s after the replica had caught up. A reload through several disk stalls closed streams that 0f04fac had kept.
- **Cause.** The cause of a demotion was latched, and closed the streams for the whole hold time. A reload confirmed the mirror only at its end.
- **Fix.** Streams close only while the lag lasts, and the hold time affects only placement. Each page of a reload restarts the delay, unless the replica is already cut off.
- **Cost.** Clients can return to a flapping replica. A long reload whose pages keep arriving holds its streams, for up to about 12 s.
- **Measured.** Under other random seeds, the disk stall test broke a stream in 10 of 15 runs without the change for reloads, and in 1 of 20 with it. That run was not examined; two stalls in a row can exceed 1.7 s.
- **Test.** `DemotionRuleTest.LaggingReplicaClosesTheStreamsOnlyWhileItLags`, and `AssignerTest.FinishesEveryAnswerUnderDiskStallsAndCompactions` without resuming clients.
