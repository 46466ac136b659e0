# Which devices get a round, and when to ask the others

## Problem

Asking all 14 devices never waits for any of them, but the owner then receives 7.7 MB per `13b` token
where 4 MB decide the result, and its link is the limit of a station. Asking only a quorum waits for
every stall.

## The rule

A round goes to a quorum and one spare, and is *hedged* to everyone when replies are wrong or late.
Decode with 25 requests and with one, in tokens/s, on a Zen 3 machine with AVX2 where compute limits
everything to about 30. One run each, so differences under 15% mean nothing.

| Spares | Loopback | Gigabit | Rounds hedged with 25 requests |
|---|---|---|---|
| 0 | 23.3, 4.5 | 27.7, 5.4 | 17 to 25% |
| 1 | 31.1, 6.8 | 27.0, 5.1 | 5 to 7% |
| 4 (all 12 that remain) | 26.9, 5.0 | not run | 3% |

One spare stays the default: it covers a single stall without a timer.

While no device is excluded, the quorum is 10. The two shares beyond k are then sent as 16-byte
digests, which by arithmetic removes 2 of 11 replies, at 0.6 ms of CPU per token and digest. Their gain
is in [trade-offs.md](trade-offs.md).

## Every version of the hedge that the simulator rejected

Its P6 check allows a token gap of 150 ms of virtual time while only devices fail.

| Version | Failure |
|---|---|
| Hedge when half of the quorum has answered and as much time again has passed | If fewer than half answer, no timer runs, and the round waits 200 ms for a tick (seeds 564, 2244). The timer is now armed at the start too. |
| A factor of 2 | Not a simulator finding: parity shards take twice as long as plain ones, so 2 is on the edge. It is now 4. |
| One target when the quorum is 1 and there is no spare | The only target sets the latency estimate, and so its own deadline (seed 23682). A round now has at least two targets. |
| A device is avoided only while a request is unanswered | A device on a 0.5 Mbit/s link answered just before the hedge in every round (3 seeds in 60,000). Devices with twice the median latency now come later. |
| Slow, demoted and silent devices in one last tier | That fix made it worse: 39 failures in 100,000 seeds, because a paused device tied with healthy ones and was picked every round. They are now ranked separately. |

By reading we also found that a tampered device could stay among the first targets by answering every
round too late to be checked. A device that causes a hedge is now demoted for 250 ms.

## Under load

On the Zen 5 machine, 7 to 16% of the rounds were hedged in two runs at load averages of up to 80, and 51%
with two independent lanes. We suspected the demotions. On a quiet machine the same code hedged 1%, so
the cause was probably queueing, for a core or behind other rounds, which looks like a stall to this rule. The
delay now also follows the average latency ([pass-pipeline.md](pass-pipeline.md)).

Milliseconds per pass on Zen 5, by the method in [speed.md](speed.md#method), with a standard error of 1 to 4:

| Spares | 0 | 1 | 2 | 3 |
|---|---|---|---|---|
| 25 requests, loopback | 389 | 379 | 381 | 391 |
| 25 requests, gigabit | 441 | 424 | | |
| One request, loopback | 120 | 123 | 127 | 131 |

On gigabit links we expected no spare to win, by sending 8 replies instead of 9. The ninth mostly arrives
while the owner computes, so it costs little. A spare for the second half round only gave 438.
