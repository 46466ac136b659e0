# Abandoned streams of six users got every user, and the administrator, refused for a day.

An independent tester of the scheduler (a model) let six users abandon streams until each got 429, 1,330 in all, and revoked their keys. 65 s later a new user's
request for two tokens got 429, because 51,109,276 bytes were counted against a limit of 50,331,648. Health was `ok`.

**Cause.** Undelivered answers counted until they expired, and each user could take half of the free bytes. A small request also counted with 850 bytes
at its admission and with 4 KiB afterwards, so the sum passed the limit.

**Fix.** The [attempt to keep undelivered answers](batch-evicts-unread-answer.md) was removed before any release had it. A finished request counts for 60 s.

**Cost.** A user above the quota can lose an unread answer again.

**Tests.** `RetentionTest.UnreadAnswersRefuseNoSubmissionAfterTheMinimumRetentionPeriod`.
