# One partition can still triple the hold time (open)

- **Found by.** An independent tester of the core (a model), after [the first fix](partition-counts-as-relapse.md).
- **How it showed.** Under load, one of 14 boards was cut off once for 6 s. When the link returned, its coordinator's demotion ended, and a new one began 0.1 to 0.2 s later.
  It then owned no answer for about 10 s instead of 3 s. That showed in one of two runs of the tester's final script. No answer was wrong or refused.
- **Cause.** The coordinator demotes itself for slow rounds before its peers count as silent, so `ready_peer_count` is 2. After the partition it hears one peer first, and `UpdateDemotion` ends the demotion, because fewer peers are ready.
  The rounds that were open throughout the partition then finish, and `ExtendHold` counts their latency as a relapse.
- **Why it is open.** No fix was tried.
- **Test.** `DemotionRuleTest.KnownIssuePeersThatReturnOneByOneTripleTheHoldTime` gets a hold time of 9 s, and of 3 s if both peers return at once.
