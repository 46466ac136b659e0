# A connection reset right after a pause cancelled the call of a connected client.

An independent tester of the core (a model) paused a coordinator for 13 s, and reset its control connection within 100 ms after it
continued. Its waiting client got 409.

**Cause.** The reset updated the views and ran the assigner between two ticks. All coordinators were alive in those views, but the unread
time was still that of the pause.

**Fix.** `ReaderTracker` itself records whether all coordinators were alive when it measured, so both facts come from the same views.

**Cost.** None.

**Tests.** `QueueingTest.ConnectionResetRightAfterAPauseCancelsNoRequest`.
