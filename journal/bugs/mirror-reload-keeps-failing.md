# A mirror's reload could keep losing its watch, so its replica broke streams or missed a deleted answer.

A developer (a model) [had recorded](../owner-moves.md#what-failed) that `FinishesEveryAnswerUnderDiskStallsAndCompactions` and
`LoadOfManyPagesSurvivesCompactionsAndConcurrentChanges` each fail for 2 of 1,000 seeds. Before this fix, the first failed for 4 of seeds 1 to 1,000.

**Cause.** A load needs one watch to survive all its pages, and read them one after another. One stalled read held up the whole load, and
each retry took as long as the load that had just failed. Separately, the assigner deleted an expired request while a lagging replica
still streamed it, so that client got "no request has the id" instead of the end of its answer.

**Fix.** A page read that takes 500 ms is repeated beside the first. After a lost watch, the load reads four ranges of keys concurrently, and
applies their pages in revision order. A request is not deleted while a heartbeat names a reader.

**Other attempts.** The repeated read and the rule on readers alone left 1 of 1,000 seeds of the second test, in which the load did not
finish within 3 s. Concurrent ranges are used only after a lost watch, because four large pages at once could slow an ordinary start on a board.

**Cost.** A slow page is read twice. A reload after a compaction reads up to three pages more. A store that compacts often enough can still
end any load; a station keeps a minute of history.

**Tests.** `RequestLogTest.LoadRepeatsAStalledPageReadAndIgnoresItsLateReply`, `LoadAfterALostWatchReadsRangesConcurrentlyAndMissesNoChange`, and
`RetentionTest.ExpiredRequestStaysUntilALaggingReplicaHasStreamedIt`.
