# A reused idempotency key got the answer to another number

**Found by** an independent tester of the clients (a model), once and without a script.

**How it showed.** Two bodies with one `Idempotency-Key` differed only in an integer above 2^64. The second got the first one's answer instead of a 409.
The difference matters: with such an integer in a tool's schema and separate keys, the same seed gave two different answers.

**Cause.** The digest of a body was computed from its parsed JSON, which holds such a number as a double. Schemas keep all digits of any number,
so long fractions and `1e-400` were affected too.

**Fix.** If a body has a number with an exponent or more than 15 characters, its digest also covers a copy in which those numbers are strings.
A request of version 0.3.0 or earlier has the digest of its key as its id. Such a request stores the former digest, and is compared with it.

**Rejected without a trial.** A second stored digest: 0.3.0 takes an unknown field of a spec for a parameter, and does not serve the request. Accepting either digest
for every request: `100000000000000000001` would match a stored `100000000000000000000`. A 400: such bodies are valid. `ParseExactJson`: it allocates
for each number, and a refused body has no limit on its count of values.

**Cost.** A body with such a number is parsed once more, and two spellings such as `1e-5` and `0.00001` now get a 409. A request that is
acknowledged while the station has a coordinator of an earlier version is still compared by doubles, because that coordinator must recognize its repeats.

**Tests.** `test_idempotency_key_distinguishes_numbers_that_round_to_one_double` fails without the fix.
`UpgradeTest.RequestThatAFormerCoordinatorCanFindHasTheFormerBodyDigest` checks the former format.

## Still open

A request that 0.3.0 or earlier acknowledged, or that was acknowledged while such a coordinator remained, still gives its answer to a body that differs only in those digits.
That ends when the request expires.

No fix is possible for the first kind. Its record has only the digest of the doubles, and need not have the number anywhere else. Comparing the prompt or the grammar instead
would give a true repeat a 409, because both change between versions. For the second kind, an upgraded coordinator could hide an exact digest in the response options,
but the earlier one would still accept the other body. That was not tried.

The test is `UpgradeTest.KnownIssueKeyFromBeforeAnUpgradeMatchesABodyWithARoundedNumber`.

**Closed in 0.5.0** by the [cluster version](../cluster-version.md). Every new key has the exact digest (`NewIdempotencyKeyDistinguishesBodiesWhoseNumbersRoundAlike`). The changelog has an upgrade note on the keys of 0.3.0 and earlier.
