# An unrepaired idle block is recomputed within the fault budget (open)

- **Found by.** The simulator, in seed 270416094, one of 100,000 new seeds. No real station has shown it.
- **How it showed.** With (n, k, f) = (5, 2, 1) and no resident blocks, a follow-up recomputed 114 tokens, which P6 forbids. One device was a liar, and only one was absent at a time.
  No token was wrong or lost, and with the checks of the profile "within budget", which allow a recomputation, the seed passes and every request completes.
- **Cause.** [A block that no session uses is not repaired](../../docs/design/cache.md#repair), so a past fault still counts against it.
  1. At 0.7 s, device 1 lost its disk. Blocks 0 and 1 were repaired, because a running request shared them. Block 2 belonged only to a finished request.
  2. At 2.2 s, device 0 left. Block 2 was then on exactly k + f devices, among them the liar.
  3. At 2.7 s, the follow-up attached the block. The liar sends malformed replies in attention, so at 2.8 s its share no longer counted. The owner declared the block lost, and recomputed from position 128.
- **Not the cause.** Audits are off, and the progress clock has no part in it. It is no remainder of [withheld-tokens-hide-outage](withheld-tokens-hide-outage.md) or [short-outages-refuse-required-audit](short-outages-refuse-required-audit.md).
- **Measured.** 40 of 40 event orders fail. Without any one of the three faults, 20 of 20 pass.
- **Untried fix.** Let the rate-limited sweep of `BlockRepairer` also cover unpinned blocks, after those of sessions. A fetch needs the block's tokens, which today come from its session.
  That costs repair traffic for blocks that may never be used again, and leaves the time until the sweep reaches a block.
- **Test.** `SimulatorTest.KnownIssueUnrepairedIdleBlockIsRecomputedWithinTheFaultBudget`.
