# A user who read every answer of a batch during an upgrade got 429 for a day afterwards.

An independent tester of the scheduler (a model) streamed 1,805 answers to their ends through the last coordinator of version 0.3.0. After its upgrade, they counted
as 31,949,297 undelivered bytes, above the user's 24 MiB.

**Cause.** Upgraded owners marked each answer as awaiting its delivery. The former coordinator neither recorded deliveries nor applied the limit.

**Fix.** The [attempt to keep undelivered answers](batch-evicts-unread-answer.md) was removed before any release had it. No delivery is recorded.

**Cost.** A user above the quota can lose an unread answer again.

**Tests.** `RetentionTest.UnreadAnswersRefuseNoSubmissionAfterTheMinimumRetentionPeriod` shows that no answer counts for longer than 60 s, read or not.
