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

A fourth was built and removed again. It kept each answer until a coordinator had written its end to a client, counted such *undelivered* answers towards
the 48 MiB of requests that cannot be deleted, and refused submissions instead. An independent tester of the scheduler (a model) broke it in four ways:

- 1,330 abandoned streams of six users took 51 MB, and [every user got 429](undelivered-answers-refuse-everyone.md) until they expired, by default after a day.
- With a restart in each retention period, [they never expired](restarts-keep-undelivered-answers.md): all 25 MB remained after four periods.
- 3,605 answers that were read through a coordinator of version 0.3.0 [counted as 64 MB of undelivered ones](former-coordinator-leaves-answers-undelivered.md), and locked every user out.
- An answer of which no token reached the client [counted as delivered](dead-link-counts-as-delivery.md), and was gone after 92 s.

**Why it stays open.** Clients can abandon answers faster than they expire, so any bounded store fills up with unread ones. The next submission then
either displaces one of them or is refused until one expires. Exact knowledge of deliveries would postpone that choice, but not remove it. A reserve for each
user makes the refusal hit only that user, but the reserves of enough users exceed the bound too. Deletion costs one computation, which the
client can repeat at once; refusal costs up to a day of service.

**Cost.** A user who holds more than an equal quota still loses the oldest requests, read or not, once
[the limit has followed them](quota-evicts-newest-answer.md). Bounded storage cannot keep every answer for a day, and refusing new requests instead
would let one batch lock the station; `RetentionTest.KnownIssueBatchEvictsAnUnreadAnswerOfAUserAboveTheQuota` shows the loss. A keyed request
has one more store key. Earlier versions ignore that key, so ids are still derived from idempotency keys until the last coordinator is upgraded.
A former coordinator that was down during the whole upgrade does not find the newer requests by their keys.

**Still open.** A repeat at that former coordinator can therefore start a second request. It takes an upgraded coordinator that has not heard the former one
since its own start. No fix was tried. `UpgradeTest.KnownIssueAbsentFormerCoordinatorCannotFindAKeyedRequest` is expected to fail.

**Tests.** `RetentionTest.BatchEvictsOnlyItsOwnRequestsByCount`, `UsersKeepEqualQuotasOfTheBytes` and
`ExpiredIdempotencyKeyGetsANewIdAndLeavesNoIndexEntry`; `UpgradeTest.IdempotencyKeyResolvesToOneRequestAcrossAnUpgrade`.

**Closed** by [keeping undelivered answers](../undelivered-answers.md).

**Closed in 0.5.0** by the [cluster version](../cluster-version.md). A coordinator of 0.3.0 or earlier no longer runs beside newer ones, so the case of the missed idempotency index is gone with its test.
