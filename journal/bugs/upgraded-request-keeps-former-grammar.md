# A tool request that waits through an upgrade keeps its former grammar

**Open.** An independent tester of upgrades (a model) found it once in 503 answers of an upgrade under load. Release 0.2.0 or 0.3.0 had acknowledged a required call, for a template without a call format, and the request had no token yet.
Of 10 such requests to the `tiny` preset, none had the tokens that either release gives for the client's body. One from 0.3.0 and two from 0.2.0 ended with `invalid_answer`. The replay body reproduces such an answer.

**Cause.** [`UpgradeGrammar`](upgraded-request-skips-delivery-check.md) keeps the stored expression, which allows only an array of calls. A new request may also have single objects.

No fix was tried. The client's body is not stored, so a fix has to rebuild the grammar from the expressions of both former releases.

**Test.** The expected failure is `KnownIssueUpgradedGrammarLacksTheSingleCall` in `src/model/request/delivered_answer_test.cc`.

**Closed in 0.5.0** by the [cluster version](../cluster-version.md). No request changes its grammar. It finishes on its own release or is refused (`StrandedRequestTest`, `tests/releases`).
