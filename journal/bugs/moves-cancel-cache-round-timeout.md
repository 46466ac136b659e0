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

**Cost.** If a block needs an honest device that answers pings but takes over 3 s for a round, the block is now recomputed. A prompt still
waits 3 s for each fetch round that needs the withholding device, because a timeout marks only that round's blocks. The follow-up no longer moved, and was
refused in none of 4 runs with the timeout of 6 s.

On very slow links the fix recomputes more of an intact cache. An independent tester of the engine (a model) limited the devices to 0.3 or
0.6 Mbit/s and rebooted three. In three runs each, a follow-up took 178 to 187 s with 0 to 512 cached tokens, against 110 to 157 s with 1,600
to 1,728 before the fix. Without reboots both took 16 s. The inferred cause is that the timeout marks honest devices whose replies are still queued.

**Tests.** `WithheldCacheShareTest.RecomputesWithoutReportingAPause`. `EngineCacheTest.BriefPartitionOfARequiredDeviceCausesNoRecomputation`
passes with and without the fix, and guards against a timeout that is too short.

**Still open.** A prefix of several fetch rounds can still cause a pause and a move. A timeout marks only its round's blocks, so the session's
blocks can be left without a common quorum. The repair's fetch then waits another 3 s, in which `unreadable_tick_count` reaches the pause limit.
The tester of the engine showed it with 2,500 tokens, no resident cache, two withholding devices and two reboots. With
`refusal_timeout_seconds = 6` the follow-up got 503 in 4 of 4 runs, and in 2 of 2 before the fix. With the default timeout it moved once and
was exact in 3 of 3. `EngineCacheTest.KnownIssueWithheldSharesOfSeveralFetchRoundsCauseAPause` shows the pause as an expected failure.
