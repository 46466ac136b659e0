# One user's batch deleted another user's unread answer, and its id then named a different answer.

An independent tester of clients' histories (a model) read five tokens and disconnected, while another user sent 10,100 small requests. After
65 s the resume got 404. A repeat with the same `Idempotency-Key` got the same id with another seed, and so another answer.

**Cause.** The assigner deleted the station's oldest finished requests, whoever had filled the limit. The id was a hash of the user
and the key, so it returned after every deletion.

**Fix.** The limits are divided into max-min fair quotas, and only a user above the quota loses requests. A user whose requests of the
last minute take too many bytes gets 429. Every request has a new id, and `idempotency/DIGEST` in the store leads to it from its key. That
entry is written and deleted in the same transactions as the request.

The quotas alone still deleted the unread answers of a user above the quota. An answer is now exempt until a coordinator has written its end
to a client and has stored that in the assignment, and for 60 s more. Undelivered answers count towards the 48 MiB of requests that cannot be deleted,
with at least 4 KiB each. Their user gets 429 at half of what the others leave free, so the bound on memory is unchanged.

**Other attempts.** Four designs were rejected without being built. Never evicting across users would let a day-old batch lock every new
user out. A seed derived from the id repeats the answer only for the same body, model and date. Tombstones for expired keys need a bound
of their own. The heartbeats' lists of readers would save the write, but a reader that has just died would count as a delivery.

**Cost.** A stream or a keyed call takes one more write, and a keyed request one more store key. A user who abandons 24 MiB of answers, or 6,144 small ones,
is refused until they are read or expire, and meanwhile leaves less room for others. The station cannot know that bytes in a socket arrived, so a client that
loses the very end has only the 60 s. Refusals and cancellations have no answer, and are deleted as before.
Earlier versions ignore the new key and fields. Until the last coordinator is upgraded, ids are derived from idempotency keys, a former assigner deletes by its own rule, and
an answer that a former coordinator delivers counts as undelivered. A former coordinator that was down during the whole upgrade does not find the newer requests by their keys.

**Tests.** `RetentionTest.BatchEvictsOnlyItsOwnRequestsByCount`, `UsersKeepEqualQuotasOfTheBytes`, `UndeliveredAnswerAboveTheQuotaOutlastsABatchAndARestart`,
`UndeliveredAnswersRefuseTheirUserUntilTheyAreReadOrExpire` and
`ExpiredIdempotencyKeyGetsANewIdAndLeavesNoIndexEntry`; `UpgradeTest.IdempotencyKeyResolvesToOneRequestAcrossAnUpgrade`;
`ApiHandlerTest.DeliveryIsRecordedOnceTheEndOfTheAnswerIsWritten`; `test_undelivered_answers_limit_their_user_until_they_are_read`.
