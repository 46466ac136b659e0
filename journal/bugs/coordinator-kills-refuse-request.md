# Nine kills of one coordinator at a time refused a request that had caused none of them.

An independent tester of clients' histories (a model) killed coordinators 4 s apart, in an order that followed one answer. Random kills did
the same in 3 of 200 seeds of `RandomKillsRefuseNoRequest` when [the rule was chosen](../crashing-requests.md#false-refusals), and in 2 of 200 before this fix.

**Cause.** Nothing checked that the crashes stop without the request. Isolation chose its owner by load, so two failing boards could supply
all nine crashes. A request that waited for its isolation kept its count whatever happened meanwhile.

**Fix.** At nine crashes the request runs nowhere for 10 s before it is refused. Isolation visits the coordinators in turn. A coordinator that fails
without the request, then or at any other time, [has its crashes subtracted](fatal-request-never-refused.md). Seeds 1 to 200 now refuse nothing.

**Other attempts.** `FatalRequestRunsAloneThreeTimesAndIsRefused` failed with the new code, and for 10 of 100 other seeds with the old. Its crash was
checked every 10 ms, so a token could precede it, and such a crash counts once instead of twice. The fatal request now gets no token there;
the expected counts are unchanged.

A record of its own fatal signal, written by the dying process, was considered and not built. It could prove a crash, but its absence clears no request: the kernel
ends a process without memory by SIGKILL, a watchdog reboots the board, and earlier versions write no record. The one fatal request ever seen exhausted
its owners' memory. Every rule for SIGKILL would therefore remain, beside a new one.

**Cost.** A fatal request is refused about 10 s later. Kills that follow a request over all coordinators and end with the ninth still refuse it,
because no observation differs from that of a fatal request; `OwnerCrashTest.KnownIssueKillsThatFollowARequestAndThenStopRefuseIt` shows it.
A higher limit only needs more kills. Any rule that refuses a fatal request after finitely many crashes also refuses an ordinary one whose owners are killed at the same moments.

**Tests.** `OwnerCrashTest.KillsThatFollowARequestAndContinueWithoutItRefuseNoRequest` and `TwoFailingCoordinatorsRefuseNoRequestAndKeepNoneQueued`.

**Closed** by [crash reports](../crash-reports.md).
