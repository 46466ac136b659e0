# A lack of CPU time hid a coordinator's memory damage, and failed three tests

**Found by** runs of the tests under ThreadSanitizer and beside other work.

**How it showed.** Five copies of each test ran at once on four cores, beside the simulator. The logs reported over 1,000 times that a coordinator was `impaired` for lack of CPU time.

| Test | Failed | Cause |
|---|---|---|
| `test_damaged_coordinator_repairs_its_cache_and_hands_its_requests_over` | 4 of 5 | Twice, coordinator 0 had lost its requests before the first flip. Once, the test took the stalls' `impaired` for that of the damage. Once, the clients did not all get 20 tokens in 300 s |
| `test_prefix_is_reused_across_owners_and_turns` | 3 of 10 | Twice, the first prompt reported 384 or 669 cached tokens, as a prompt does that reuses its own positions after a move. Once, a coordinator had started no request with the prefix |
| `test_shares_that_are_sent_in_parts_carry_the_sessions` | 0 of 5 | [Under ThreadSanitizer](../test-suite.md) its request had moved, which may recompute its last positions |

**Cause.** Moving requests from a starved coordinator is intended, so the tests asserted the machine's speed. The product had one defect: the reason for the stalls
replaced that of damaged memory, which tells the operator to replace the board.

**Fix.** The engine's reason now takes precedence. The test of memory damage waits until coordinator 0 owns a request, and flips bits until the reason names the damage.
The other two keep their workloads and all their assertions, and run their requests while all three coordinators are drained. Those are already impaired,
and no request moves between impaired coordinators. Ten copies at once passed on four cores, beside the simulator. With coordinator 0 throttled to 10%,
both cases of the test of prefixes failed without the drains and passed with them (one run each).

**Failed attempt.** These two tests first skipped the assertions that a move invalidates if a log reported a starved coordinator. That made them weaker.

**Cost.** These two tests now run on impaired owners, between which no load is balanced. A request still leaves an owner that is paused, or silent for 1 s,
and no timeout has changed, so enough load still fails any of these tests.

**Test.** `OwnerBalancerTest.StallsDoNotHideTheImpairmentReasonOfTheEngine`.
