# Moving answers between owners

## Problem

At 3606959 a request left its owner only when the owner failed. A coordinator that ran 6% of the time kept its requests
and was reported as ready, one that returned got none back, and above 64 streams a failover queued started answers.
[docs/design/scheduling.md](../docs/design/scheduling.md) has the rules that came out of this.

## Decisions

**A stalling coordinator reports itself.** Its heartbeats still arrive within the timeout, and a lone request has no
other owner's token gap to compare with. A 10 ms timer shows how much of the time the process runs. It cannot see
stalls much shorter than 40 ms, or a slow engine thread; the speed estimate covers those, but only under load.

**The speed estimate is bounded, not computed.** A pass takes between a constant time (compute-bound) and a time in
proportion to its rows (link-bound). Pass time per row therefore makes any lightly loaded owner look slow, and pass
time alone makes a slow owner look fast once it has shed load, which moves the load back. The estimate changes only
when it leaves the interval that both cases allow.

**Lag is measured in tokens**, against an answer that advances at the station's mean rate. That needs no clock, and
includes the time in the queue and in the prefill.

## What failed

- The moves made `FinishesEveryAnswerUnderDiskStallsAndCompactions` fail for 4 of 30 scheduler seeds, against 0 of 30
  without them. A mirror's load started again at every compaction, and three busy owners compact more often than one.
  The load now reads each page at the latest revision and follows a watch meanwhile. That leaves 1 of 60 seeds, in which
  a replica still has no mirror for 10 s and closes its streams. The
  test compacts after a fifth of all commits, and a station once a minute.
- Traces of those seeds showed two causes. A load waited for its watch after every page, so it lasted 3 to 6 s under disk
  stalls, and often lost that watch too. And a replica whose watch was compacted declared itself unavailable at once,
  although its content was consistent and milliseconds old. A load now reads up to 16 pages ahead of its watch, and the old
  content stays in use until it is 2.5 s old. The disk-stall test went from 6 failures in 300 seeds to 2 in 1,000, and
  `LoadOfManyPagesSurvivesCompactionsAndConcurrentChanges` from 22 in 300 to 2 in 1,000. In three of these four, two loads in
  a row lost their watch; in the fourth, a 3 s reload outlasted the test's 3 s retention. All end in an explicit error.
  A consistent load cannot do without a watch that survives it, and etcd keeps at least a minute of history. Reading only
  changed keys (`min_mod_revision`) was not built, because it does not show deletions.
- The same test showed answers moving to a coordinator that kept losing the store, so a coordinator must now be ready
  for longer after each failure. That alone did not change the failure rate.
- With that wait capped at 60 s, the stall detector forgot its own backoff, which also expires after 60 s. A coordinator
  that stalls whenever it has work was tried 8 times in 4 minutes. The cap is now 30 s.

## Results

All on `small`, on a shared and at times overloaded x86-64 machine, at commits 0b91c4b to 0827c26. The throttle is
SIGSTOP and SIGCONT on a coordinator and its etcd member. No run recomputed a token.

| Fault under 25 streams | Largest gap before it, s | During it, s | Requests gone after, s |
|---|---|---|---|
| The leader is killed | 0.11, 0.19 | 0.84, 0.97 | 0.6 |
| A follower is killed | 0.48 | 0.47 | 0.1 |
| The leader runs 6 ms in 100 | 0.10, 0.37 | 1.04, 1.04 | 1.2, 1.3 |
| The leader runs 30 ms in 500 | 0.59, 0.11 | 2.06, 1.50 | 1.6 |
| A follower runs 30 ms in 500 | 0.11 | 0.56 | 1.1 |
| The leader is killed under 90 streams | 0.21 | 1.37 | |

A restarted coordinator had its 8 answers back 5 s after its start. A throttled etcd leader keeps its role, because it
stalls for less than the election timeout, so commits stay slow; transferring the leadership was not tried.

| Slowest completion over the mean | Without moves | With moves |
|---|---|---|
| 25 answers at once, 200 Mbit/s links, two pairs; the left column is 3606959 | 1.084, 1.077 | 1.044, 1.046 |
| `peak`, 400 Mbit/s links, one pair of one build: all 100 requests | 1.40 | 1.37 |
| Its first 25 requests | 1.14 | 1.12 |
| Its requests 26 to 75 | 1.13 | 1.11 |

In that pair, 7 answers moved and the throughput was 151 and 152 tokens/s. An earlier pair under a load average of up to
71 gave 114 tokens/s for 3606959 and 110 for 96fc829, with the same p99.

Moves do not bring `peak` to 1.1. Its first 25 requests average 78 s and the next 50 average 61 s. The first ones arrive
together with cold prefixes, and there is no younger request that could yield to them, so only a faster prefill shortens
their wait.
