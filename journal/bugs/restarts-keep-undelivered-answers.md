# Restarts kept undelivered answers, and the refusals that they caused, beyond the retention period.

An independent tester of the scheduler (a model) set a retention of 40 s, abandoned streams up to the limit, and restarted all coordinators every 25 s.
After 172 s the user still got 429, with all 25,161,745 bytes. A nightly power cut would have done the same with the default of a day.

**Cause.** A request's age is measured from when a replica first saw its outcome, so a restart resets it. The size limits normally bound the effect, but
undelivered answers were exempt from them, and only their expiry ended the refusals.

**Fix.** The [attempt to keep undelivered answers](batch-evicts-unread-answer.md) was removed before any release had it. The size limits apply to every finished request.

**Cost.** A user above the quota can lose an unread answer again.

**Tests.** `RetentionTest.LargeRequestsAreRefusedByBytesAndLeaveRoomForOtherUsers` shows that finished requests refuse no submission after a restart.
