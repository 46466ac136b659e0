# Restarts kept undelivered answers, and the refusals that they caused, beyond the retention period.

An independent tester of the scheduler (a model) found this beside [the refusal of all users](undelivered-answers-refuse-everyone.md).

**Cause.** A request's age is measured from when a replica first saw its outcome, so a restart resets it. The size limits normally bound the effect, but
undelivered answers were exempt from them, and only their expiry ended the refusals.

**Fix.** The [attempt to keep undelivered answers](batch-evicts-unread-answer.md) was removed before any release had it. The size limits apply to every finished request.

**Cost.** A user above the quota can lose an unread answer again.

**Tests.** `RetentionTest.LargeRequestsAreRefusedByBytesAndLeaveRoomForOtherUsers` shows that finished requests refuse no submission after a restart.
