# An answer of which the client had received no token counted as delivered, and a batch deleted it.

An independent tester of the scheduler (a model) dropped a client's packets before the first of 400 tokens, and ran a batch of 40 MB for its user. The resume got 404,
92 s after the answer. An administrator's `GET` of the request had the same effect.

**Cause.** A delivery was recorded when the answer's end was queued for the socket. The queue and the socket's buffer hold a whole typical answer.

**Not fixed.** The [attempt to keep undelivered answers](batch-evicts-unread-answer.md) was removed before any release had it, and with it the claim to know
what was delivered. The deletion itself remains: a user above the quota loses the oldest requests, read or not.

**Tests.** `RetentionTest.KnownIssueBatchEvictsAnUnreadAnswerOfAUserAboveTheQuota`.
