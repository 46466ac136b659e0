# Three power cuts isolated every ordinary answer, and each waited 10 s for every other.

An independent tester of the scheduler (a model) killed all three coordinators together three times while nine answers streamed. On the healthy station
their next tokens then came after 0, 10, 20 and so on up to 81 s. Version 0.3.0 delayed none.

**Cause.** The [counts for each coordinator](fatal-request-never-refused.md) replaced the rule that a token and another coordinator's crash clear the count.
After a power cut a request stays on its restarted owner, so no other coordinator had crashes to subtract, and the owner's count rose to 3.

**Fix.** A crash after a new token clears the count if all other coordinators have failed too, apart from those that were already down. One restarting board
does not meet that condition while a third coordinator runs. Boards start at different times, so one that was down at an assignment is compared from its return on.
A single coordinator has no other one that could fail, so its crashes count as before. The first version [missed a coordinator that had died as an owner](power-cuts-with-dead-board-isolate.md).

**Cost.** A coordinator's return rewrites the assignments that were made in its absence. As in 0.3.0, requests that get tokens and crash all coordinators together are not
isolated, and neither is one whose owner has only a restarting peer; they advance to their ends.

**Still open.** A request that crashes all coordinators before any token is isolated but never refused: 755 crashes in 30 minutes of virtual time, with and without this fix.
It runs too briefly for its progress clock. No real request is known
that crashes a coordinator which does not run it. `OwnerCrashTest.KnownIssueRequestThatCrashesAllCoordinatorsIsNotRefused` shows it.

**A failed attempt.** `ListUnrelatedFailures` subtracted nothing when all coordinators had failed together before a new token. The fatal request was then refused,
and the existing tests of power cuts passed. A temporary test gave one ordinary prompt 1 to 14 power cuts before its first token. With cuts 15 s apart, each
series of six or more refused it; with cuts 6 s apart, the series of 6, 10 and 14 did. Without the change none did. Both cases give the assigner the same
observations, and only the power cuts are known to occur, so the change was dropped.

**Tests.** `PowerCutTest.AnswersThatGetTokensAreNotIsolated` and `AnswersThatGetTokensAreNotIsolatedWhileOneCoordinatorIsDown`;
`OwnerCrashTest.RequestThatGetsTokensAndCrashesAllCoordinatorsFinishes`.

**Closed** by [crash reports](../crash-reports.md).
