# A batch that read every answer during an upgrade got every user refused for a day afterwards.

An independent tester of the scheduler (a model) streamed 3,605 answers to their ends through the last coordinator of version 0.3.0. After its upgrade, they counted
as 63,600,484 undelivered bytes, above the station's 48 MiB, and the administrator got 429 too.

**Cause.** Upgraded owners marked each answer as awaiting its delivery. The former coordinator neither recorded deliveries nor applied the limit.

**Fix.** The [attempt to keep undelivered answers](batch-evicts-unread-answer.md) was removed before any release had it. No delivery is recorded.

**Cost.** A user above the quota can lose an unread answer again.

**Tests.** `RetentionTest.UnreadAnswersRefuseNoSubmissionAfterTheMinimumRetentionPeriod` shows that no answer counts for longer than 60 s, read or not.
