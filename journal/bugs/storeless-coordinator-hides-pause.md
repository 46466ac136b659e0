# A coordinator without the store hides the pause of queued requests

- **Found by.** A review of the source (a model).
- **How it showed.** Only in a unit test: while the two other coordinators were paused and full, a queued request showed no pause, so its progress clock stood still.
- **Cause.** An idle engine has no pause reason, so its coordinator counted as a possible owner.
- **Fix.** A coordinator without the store no longer overrides the pause reason of another.
- **Cost.** None known.
- **Test.** `ProgressClockTest.CoordinatorWithoutTheStoreDoesNotHideThePauseOfAQueuedRequest`.
