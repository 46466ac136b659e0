# A request that crashed every owner was never refused while one coordinator restarted in a loop.

An independent tester of the core (a model) killed each owner of one request, and also one coordinator whenever it had run for 7 s. After
58 crashes of owners the request had no outcome. Version 0.3.0 refused it at the sixth.

**Cause.** [The fix for false refusals](coordinator-kills-refuse-request.md) lowered a waiting request's count whenever any coordinator failed
without it, and had no bound. Each such restart also rewrote the record, which restarted the 10 s before the refusal.

As in 0.3.0, a token followed by any other coordinator's crash cleared the count, so a request that got tokens was never even isolated.

**Fix.** The record has a count for each coordinator, and a coordinator's failure without the request subtracts only its own. That one rule replaces four.
The 10 s that clear a count start when the owner changes, because a restarting standby rewrites the assignment. Isolation prefers a coordinator that has not
crashed with the request, and avoids one whose crashes were subtracted.

**Other attempts.** The first fix let each coordinator reset the whole count once, and a count of 3 fall to 2. It took up to 15 crashes, left requests with tokens
hidden, and let [fatal requests lower each other's counts](fatal-requests-lower-each-other.md). Traces of the second fix showed two older races. A second assigner moved a request off an owner
that it had just crashed, so the crash looked unrelated; a suspect now stays for 1 s on a live owner. A late heartbeat returned a request to a dead process, whose one
crash then counted as a crash in isolation; a repeated silence now keeps its first weight.

**Cost.** The assignment has two new fields, which earlier versions ignore. Crashes on the failing board are no evidence, so they come in addition to the six to nine.
The tester's script now counts 8. Two requests that both get tokens and crash their owners can still subtract each other's crashes before either is isolated.

**Still open.** A reviewer of the known issues (a model) measured that in virtual time, for 16 combinations of crash and restart times on three coordinators.
Two such requests were always refused, after 9 to 12 crashes each. With three, 13 combinations left at least two unrefused after 5 minutes, with up to 93 crashes each.
No fix was tried. `OwnerCrashTest.KnownIssueThreeFatalRequestsThatGetTokensAreNotRefused` is expected to fail.

**Tests.** `RestartLoopTest.FatalRequestIsRefusedOnAnIdleStation` and `FatalRequestsAreRefusedAndTheOthersFinish` allow nine crashes per request.
`FatalRequestThatGetsTokensIsRefused` allows nine on the healthy boards.

**Closed** by [crash reports](../crash-reports.md).
