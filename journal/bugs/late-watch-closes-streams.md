# A late watch closes the streams of a healthy store member

- **Found by.** An independent reader of the tests' history (a model).
- **How it showed.** `RetentionTest.ExpiredRequestStaysUntilALaggingReplicaHasStreamedIt` delays a watch by 2.5 s. Since demotions exist, it passed only with all coordinators drained.
- **Cause.** The tolerance of 1.7 s applied to the wait for a read and also to the wait for its revision. A member that answers a linearizable read has the leader and has applied that revision, so only its watch is late.
- **Fix.** That second wait is tolerated for 3 s. The retention test has its former form.
- **Cost.** The clients of a replica whose watch has stopped for good resume elsewhere 1.3 s later.
- **Tests.** That one, and `DemotionTest.StalledWatchClosesTheStreamsAfterThreeSeconds`.
