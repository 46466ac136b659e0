# One user's batch deleted another user's unread answer, and its id then named a different answer.

An independent tester of clients' histories (a model) read five tokens and disconnected, while another user sent 10,100 small requests. After
65 s the resume got 404. A repeat with the same `Idempotency-Key` got the same id with another seed, and so another answer.

**Cause.** The assigner deleted the station's oldest finished requests, whoever had filled the limit. The id was a hash of the user
and the key, so it returned after every deletion.

**Fix.** The limits are divided into max-min fair quotas, and only a user above the quota loses requests. A user whose requests of the
last minute take too many bytes gets 429. Every request has a new id, and `idempotency/DIGEST` in the store leads to it from its key. That
entry is written and deleted in the same transactions as the request.

**Other attempts.** Three designs were rejected without being built. Never evicting across users would let a day-old batch lock every new
user out. A seed derived from the id repeats the answer only for the same body, model and date. Tombstones for expired keys need a bound
of their own.

**Cost.** A user who holds more than an equal quota still loses the oldest requests, read or not, once
[the limit has followed them](quota-evicts-newest-answer.md). Bounded storage cannot keep every answer for a day, and refusing new requests instead
would let one batch lock the station; `RetentionTest.KnownIssueBatchEvictsAnUnreadAnswerOfAUserAboveTheQuota` shows the loss. A keyed request
has one more store key. Earlier versions ignore that key, so ids are still derived from idempotency keys until the last coordinator is upgraded.
A former coordinator that was down during the whole upgrade does not find the newer requests by their keys.

**Tests.** `RetentionTest.BatchEvictsOnlyItsOwnRequestsByCount`, `UsersKeepEqualQuotasOfTheBytes` and
`ExpiredIdempotencyKeyGetsANewIdAndLeavesNoIndexEntry`; `UpgradeTest.IdempotencyKeyResolvesToOneRequestAcrossAnUpgrade`.
