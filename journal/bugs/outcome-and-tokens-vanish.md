# A refused request ran again after a rollback, and a resume got a final 400

An independent tester of the store (a model) found it. One voter was down while the request streamed and was refused. After a power cut, a
second stayed down and the third had a disk that was seconds old. That case is fixed, and a narrower one remains.

## Cause

Tokens and outcomes were protected every 30 s, so the devices had no record that the old disk lacked. A resume beyond the stored tokens
counted as the client's mistake, so the client gave up.

## Fix

The leader protects each outcome at once. While a voter is missing, it does the same for every other write: the first 30 at once, and then
one a second. A disk from before a protected write makes the two voters wait for the third, which also has the refusal. A resume beyond the
tokens of a running answer gets 503, so the client retries until they have been computed again.

## Wrong guess

The first fix covered outcomes only, and concluded that nothing could record the tester's case, because the devices were down at the
refusal. They were up while the tokens streamed.

## What remains, and why

Voter A is down, B and C commit a write, and B's disk is then rolled back to a time after the last protected write, while C stays down.

- **Tokens** can be lost for about a second, or for as long as a peer station computes them without the home station's devices. They are
  computed again identically. Waiting for their protection would stop answers that a peer could continue.
- **A refusal** that is committed while fewer than n - k + 1 devices answer can be lost, and the request then gets its exact answer.

For the refusal, compare two histories. In the first, the devices stop, A stops, B and C refuse the request, B is rolled back, and C stays down.
In the second, the power fails when A stops, and C never returns. A, B and every device hold the same bytes in both. The station must therefore
either wait in both, or withhold the refusal in the first. Waiting breaks [P3](../../docs/reference/guarantees.md#p3-acknowledged-requests-survive),
because the second history loses only one coordinator. Withholding breaks the [promise](../../docs/design/scheduling.md#the-progress-clock) that
a request which does not advance is refused after its timeout, whatever the cause. Either would break a promise after fewer faults than this loss needs.

## Cost

One more log entry and marker write on each voter for each finished request. While a voter is missing and answers are generated, the other two
write their markers, and the devices their records, about once a second instead of every 30 s.

## Tests

`MemberTrustTest.VisibleWritesOnTwoDisksOutlastARollback`, `RevisionProtectorTest.LeaderProtectsAVisibleRevisionOnlyWhileAVoterIsMissing` and
`ProtectsVisibleRevisionsOnceASecondAfterABurst`, `RequestLogTest.ProtectsAnOutcomeAtOnce`, and
`ApiHandlerTest.ResumeBeyondTheStoredTokensCanBeRetriedWhileTheAnswerRuns`. `MemberTrustTest.LimitUnprotectedWriteOnTwoDisksVanishes` shows what remains.

Since 0.5.0, what remains is a [limit](../../docs/design/store.md#limits) beyond the store's fault model.
