# A request whose cache needed a withholding device moved between owners, and could be refused within the fault budget.

An independent tester of the core (a model) ran 14 boards without a resident cache. Two devices withheld their shares, and three others
rebooted one after another between a request and its follow-up. The follow-up took 16 to 33 s and moved 4 to 6 times. Its tokens were exact.
With `refusal_timeout_seconds = 6` it was refused in 4 of 4 runs, and with 10 in none of 3. In virtual time, with one device that answers
only pings, four reboots and emulated moves, it had no token after 130 s and 33 moves, which exceeds the default timeout.

P6 allows a wait here, because the blocks have no quorum of correct devices. But at most f devices lie and all respond, so a refusal is wrong.

**Cause.** A cache round records its failed devices when it times out, after 10 s, and only that starts a recomputation. The owner reports a
pause after 3 s, and loses the request 1 s later, which cancels the round. It is then ready again, and the next owner does the same.

**Fix.** A foreground cache round times out after 3 s, before the pause is reported, if its devices answer pings, some ready device lacks
its blocks, and the ready devices have a quorum without the pending ones. A shorter timeout for all cache rounds was not tried, because
it would discard an intact cache when the whole network is slow.

**Cost.** If a block needs an honest device that answers pings but takes over 3 s for a round, the block is now recomputed.
The follow-up no longer moved, and was refused in none of 4 runs with the timeout of 6 s.

On very slow links the fix recomputes more of an intact cache. An independent tester of the engine (a model) limited the devices to 0.3 or
0.6 Mbit/s and rebooted three. In three runs each, a follow-up took 178 to 187 s with 0 to 512 cached tokens, against 110 to 157 s with 1,600
to 1,728 before the fix. Without reboots both took 16 s. The inferred cause is that the timeout marks honest devices whose replies are still queued.

**Tests.** `WithheldCacheShareTest.RecomputesWithoutReportingAPause`. `EngineCacheTest.BriefPartitionOfARequiredDeviceCausesNoRecomputation`
passes with and without the fix, and guards against a timeout that is too short.

## A prefix of several fetch rounds

The tester of the engine still got a 503 in 4 of 4 runs, with 2,500 tokens, no resident cache, two withholding devices, two reboots and
`refusal_timeout_seconds = 6`.

**Cause.** A failed round marked only its own blocks. Each further fetch round of the prompt, or of the repair, waited another 3 s for the same devices.

**Fix.** The devices that fail a round count as lacking all non-resident blocks of the session, as they already did after a round of coded attention,
which covers all of them. A failed fetch of the repair does the same for each session that has its blocks.

With 14 boards and 2,500 tokens of `small`, the follow-up was refused in 2 of 2 runs before this fix. With it, 2 of 2 gave the same text as without the
withholding, in 25 and 21 s. The first computation of the prompt had taken 22 and 17 s.

**Cost.** A failed fetch can now cause the recomputation of the whole non-resident prefix, where only a part was unreadable. The answer still waits for
that recomputation, as P6 allows, and for one timeout of 3 s each time that a further device starts to withhold. Slow links were not measured again.

**Test.** `EngineCacheTest.WithheldSharesOfSeveralFetchRoundsCauseNoPause`.
