# Nine kills of one coordinator at a time refused a request that had caused none of them.

An independent tester of clients' histories (a model) killed coordinators 4 s apart, in an order that followed one answer. Random kills did
the same in 3 of 200 seeds of `RandomKillsRefuseNoRequest` when [the rule was chosen](../crashing-requests.md#false-refusals), and in 2 of 200 before this fix.

**Cause.** Nothing checked that the crashes stop without the request. Isolation chose its owner by load, so two failing boards could supply
all nine crashes. A request that waited for its isolation kept its count whatever happened meanwhile.

**Fix.** At nine crashes the request runs nowhere for 10 s, and is refused only if no coordinator fails in that time. Isolation visits the
coordinators in turn. The crash of a coordinator without requests clears the counts of those that wait, and a coordinator that was down at
an assignment is compared from its return on. Seeds 1 to 200 now refuse nothing.

**Other attempts.** `FatalRequestRunsAloneThreeTimesAndIsRefused` failed with the new code, and for 10 of 100 other seeds with the old. Its crash was
checked every 10 ms, so a token could precede it, and such a crash counts once instead of twice. The fatal request now gets no token there;
the expected counts are unchanged.

**Cost.** A fatal request is refused about 10 s later. Kills that follow a request over all coordinators and end with the ninth still refuse it,
because no observation differs from that of a fatal request; `OwnerCrashTest.KnownIssueKillsThatFollowARequestAndThenStopRefuseIt` shows it.
The two resets had no bound at first, which [kept a fatal request running](fatal-request-never-refused.md).

**Tests.** `OwnerCrashTest.KillsThatFollowARequestAndContinueWithoutItRefuseNoRequest` and `TwoFailingCoordinatorsRefuseNoRequestAndKeepNoneQueued`.
