# A refused request ran again after a rollback, and a resume got a final 400

An independent tester of the store (a model) found it. One voter was down while the request streamed and was refused. After a power cut, a
second stayed down and the third had a disk that was seconds old. This is only partly fixed.

## Cause

Tokens and outcomes were protected every 30 s. A resume beyond the stored tokens counted as the client's mistake, so the client gave up.

## Fix

The leader now protects each outcome at once. A resume beyond the tokens of a running answer gets 503, so the client retries until they have
been computed again.

The rest has no fix but waiting. A write that is on two disks only leaves no trace if one is rolled back and the other is gone: the two
remaining disks and the devices are then exactly as if it had never happened. In the tester's case the request is refused because the
devices are down, so nothing could record the refusal. Waiting would withhold it for as long as the outage lasts, and would put a marker
write and a round to the devices before every token.

## Cost

One more log entry and marker write on each voter for each finished request.

## Tests

`RequestLogTest.ProtectsAnOutcomeAtOnce` and `ApiHandlerTest.ResumeBeyondTheStoredTokensCanBeRetriedWhileTheAnswerRuns`.
`MemberTrustTest.KnownIssueUnprotectedWriteOnTwoDisksVanishes` shows what remains.
