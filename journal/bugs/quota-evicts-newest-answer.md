# The station's newest answer was deleted after 60 s, because it alone exceeded its user's quota.

An independent tester of the core (a model) filled the 32 MiB with one request from each of 296 users. Another user's only answer, 3,000 tokens
with log probabilities, got 404 after 70 s, while all older requests remained. Version 0.3.0 kept it.

**Cause.** [The quotas](batch-evicts-unread-answer.md) replaced the rule that a request stays until 10,000 requests or 32 MiB follow it, and
with many users a quota is smaller than one answer.

**Fix.** A request is deleted early only if both rules allow it: it is not among the station's newest 10,000 requests or 32 MiB, and its user is above the quota.

**Other attempts.** Two designs were rejected without being built. Exempting only each user's newest request has no bound in bytes, and loses the second
newest. Deleting the station's oldest request when no other qualifies lets a batch delete other users' answers again.

**Cost.** The two protected sets need not overlap, so a station can retain up to 20,000 requests or 64 MiB, in each coordinator's mirror and in etcd.
That takes a large batch after many users have filled their quotas. The process memory in that state was not measured.

**Tests.** `RetentionTest.RequestAboveItsQuotaStaysUntilTheLimitFollowsIt`. `BatchEvictsOnlyItsOwnRequestsByCount` and `UsersKeepEqualQuotasOfTheBytes` now
expect the batch to keep the whole limit.
