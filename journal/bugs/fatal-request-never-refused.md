# A request that crashed every owner was never refused while one coordinator restarted in a loop.

An independent tester of the core (a model) killed each owner of one request, and also one coordinator whenever it had run for 7 s. After
58 crashes of owners the request had no outcome. Version 0.3.0 refused it at the sixth.

**Cause.** [The fix for false refusals](coordinator-kills-refuse-request.md) lowered a waiting request's count whenever any coordinator failed
without it, and had no bound. Each such restart also rewrote the record, which restarted the 10 s before the refusal.

**Fix.** The record names the coordinators whose failure has reset the count, and each does so only once. Their later restarts do not delay the
refusal. The names are forgotten when a token clears the count. A failure at nine crashes returns the count to 3, never to 0. So that ordinary
answers still leave the queue for isolation, a count of exactly 3 falls to 2 when one of the crashed owners fails again outside an isolation.

**Other attempts.** The bound alone made `TwoFailingCoordinatorsRefuseNoRequestAndKeepNoneQueued` fail, and so did two variants that let a named idle
coordinator lower the count. A trace showed that no coordinator was idle while nine answers waited, so the last rule does not require that.

**Cost.** The assignment has a new field, which earlier versions ignore. Beside a restarting board the refusal can take more than nine crashes: 11 with real
processes, and up to 15 per request in the unit tests' seeds. Kills that follow an innocent request twice, and hit the same coordinator in both suspensions, now refuse it.

**Still open.** As in 0.3.0, a token followed by any other coordinator's crash clears the count. A request that gets tokens, and crashes its owner
more slowly than a bad board restarts, is therefore never isolated, although it advances to its end. That rule is what protects ordinary answers from
random kills, and was left as it is. `OwnerCrashTest.KnownIssueRestartLoopHidesAFatalRequestThatGetsTokens` shows it.

**Tests.** `RestartLoopTest.FatalRequestIsRefusedOnAnIdleStation` and `FatalRequestsAreRefusedAndTheOthersFinish`.
