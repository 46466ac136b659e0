# Where the main job's time goes

## The question

What does the main job take at full size, against the least time that its hardware allows, and what do the nodes do meanwhile? Earlier comparisons with 0f04fac used
shortened bursts. A full run needs 20 otherwise idle cores for minutes, so these ran on a separate machine.

The job is `burst`: 25 questions at once with answers of 400 tokens, on the 5-bit `13b` with all 40 layers. There are 3 coordinators and 14 devices, of which two lie and one reboots, and each stalls 0.8 times a second.
All 17 nodes are processes with one core each, behind the emulated gigabit switch, on **one shared virtual machine of 32 Zen 4 cores**. They are not 17 machines, and not boards.

```sh
scripts/benchmark --model /tmp/13b --seed 90302 --stalls per-second --tokens 400 --measures burst --variant "--link-mbit-per-s 1000"
```

## The table

This is the run with seed 90302 at 6df61465, the only one that was profiled. The other two took 408 and 303 s. It computed 5,013 prompt tokens and 10,000 answer tokens.

| Question | Measure | Result |
|---|---|---|
| How long? | The whole job | **370 s** |
| The limit | The bytes of the busiest coordinator's incoming port, at 941 Mbit/s | **172 s.** The job takes 2.15 times as long |
| | Each product once, on 12 honest devices, at the rate of their kernels for 32 rows | 98 s |
| | If today's CPU work never waited: the busiest owner; the mean device | 250 s; 210 s |
| Requests | First token: median, slowest 1% | 69 s, 106 s |
| | Last token: median, slowest 1% | 362 s, 370 s |
| | Token gap: median, slowest 1%, largest | 0.66 s, 1.77 s, 2.31 s |
| When half of the devices had finished a round, when 90% had, and when the last necessary one had; ms after the owner's last input | Answers: Q, K and V | 1.48, 1.78, 2.18 |
| | Answers: output | 1.54, 1.81, 2.22 |
| | Answers: gate and up | 3.68, 5.03, 6.67 |
| | Answers: down | 1.57, 1.96, 2.58 |
| | Answers: LM head | 3.43, 4.21, 4.92 |
| | Prompts: Q, K and V | 8.8, 11.0, 16.3 |
| | Prompts: output | 7.0, 9.0, 14.2 |
| | Prompts: gate and up | 33.0, 41.4, 54.9 |
| | Prompts: down | 9.7, 13.0, 21.0 |
| What a lane waited for, as a share of its time: answers; prompts | Its owner's attention and other steps; for prompts also their turn | 13%; 25% |
| | The other owners' rows | 9%; 0% |
| | The first share: the input's transfer, the device's queue, one tile and its transfer | 22%; 18% |
| | From there to half of the devices | 19%; 20% |
| | From there to 90% | 14%; 10% |
| | **The tail, from 90% to the last** | **18%; 20%** |
| | Its owner's decoding and check | 6%; 7% |
| Why the last device was last, in the same shares | A fault: it stalled or died, and others were asked | 8.2%; 14.6% |
| | It was slower, with no more work than the median device | 6.7%; 4.3% |
| | It had over a tenth more work | 3.1%; 1.5% |
| An honest device's time | Computing: products; coding | 37%; 3% |
| | Sending and receiving, with allocation and bookkeeping | 16% |
| | On disk | 0.1% |
| | Waiting for a round, or for other owners' rows | 28% |
| | Not running: its stalls, the reboot, and sleep | 16% |
| A coordinator's time | Computing: attention, decoding and checks; self-check | 25%; 3% |
| | Sending and receiving, with allocation and bookkeeping | 28% |
| | On disk: its etcd member's CPU time; the disk cache's | 6%; under 0.1% |
| | Waiting for shares | 38% |
| Links | The busiest incoming port of a coordinator; of a device | 46%; 38% |

The phases come from the coordinators' [counters](../docs/development/benchmarks.md#rooflines). The nodes' shares come from `perf record -e cpu-clock -a -F 29` over 240 s of the run, with the symbols sorted by name into these classes.
System call entry and `epoll` count as waiting, so sending is a little too low. Those shares cover whole rounds, tails included, because a device serves several lanes at once. The host withheld about 1% of the CPU time.

## The comparison with 0f04fac

The versions alternated, with one other run before the second of 0f04fac. The new version kept its files on disk, and the old one in memory, because the disk held only one set of shards.

| Seed | p99 at 6df61465, s | p99 at 0f04fac, s | Ratio | Rate of the devices' kernels after each run, tokens/s | The host's withheld CPU time in each, by samples of 20 s |
|---|---|---|---|---|---|
| 90301 | 408 | 341 | 1.20 | 146; 158 | Up to 7%; up to 2% |
| 90302 | 370 | 350 | 1.06 | 153; 162 | Up to 1%; up to 2% |
| 90303 | 303 | 411 | 0.74 | 171; 135 | Up to 1%; up to 3% |

**These runs show no gain: the means are 360 and 367 s, against a target of 0.7 times.** The host's state changes a run more than the version does, so they cannot exclude a gain or a loss of a fifth.
In the second pair, which had the most similar conditions, the new version was slower, mostly until the last first token: 106 against 91 s. The gains of [shorter windows on an idle Zen 3](closing-measurements.md) are therefore unconfirmed for the whole job.

A full `peak` of 0f04fac, on another such machine, had a p99 of 501 s and took 1,572 s, against a limit of 642 s for its links; every token equalled the reference. Its first burst there took 333 s. The host then began to withhold a quarter of the CPU time,
so that machine was given up, with the new version's runs on it. Its warm-up there had token gaps of up to 9 s. **The new version has no full `peak`.**

## What the table suggested, and what that gained

No resource is busy for more than 68% of the time, so the nodes mostly wait for each other. Two changes of coordination were tried, with switches that changed between windows on one running station. Their tokens were not compared with the reference.

**A spare share.** With the two liars excluded, each tile goes to k = 8 devices. With a ninth share, a round need not wait for its last device. Commit c0959c78 has that variant, and 47baa687 removes it.

**Not merging** removes the wait for other owners, and halves the number of rounds.

The Zen 3 figures are tokens/s of 12 layers on an otherwise idle machine, as means of 3 to 8 windows, with standard errors of 1 to 8. The Zen 4 machine was the shared one above, or one like it, whose host withheld 3 to 7% of the CPU time when that was sampled. The full burst without merging ran an earlier commit, and did not merge beside prompts either.

| Load | Today | A spare share | Two | Not merged | Not merged, with a spare share |
|---|---|---|---|---|---|
| Zen 3: 25 answers at 900 positions | 126 | 119 | 118 | 129 | 123 |
| The same on 14 boards | 123 | 118 | | 126 | 119 |
| The same with four slow cores for each owner | 80 | 75 | | 88 | 83 |
| Zen 3: 9 answers | 93 | 95 | | 75 | 64 |
| Zen 3: 3 answers | 42 | 36 | | 24 | 24 |
| Zen 3: one answer | 18.8 | 18.1 | 16.8 | | |
| Zen 4: 25 answers, 40 layers, each window | 19.7, 31.9, 29.2, 37.6, 31.1 | 37.0, 36.5, 28.4, 27.2, 42.9 | 39.7, 31.9, 40.1 | 33.5, 20.6 | 35.6, 36.0 |
| Zen 4: 25 answers, 8 layers, means of 10 windows | 166 | 169 | 166 | | 189 |
| Zen 4: the full burst, in seconds, one run | 370 | | | 358 | |

I took the first two Zen 4 windows for a gain of 15% or more. The spare share does cut the tail, from about 20% of a lane's time to 2 or 3%. But every device then has an eighth more to compute before the result, so the time moves into
the phases before the tail. It pays only while a host deschedules cores, which a board does not do. For prompts it changed nothing: 198 against 195 tokens/s.

**Merging stays.** It gives 1.7 times the rate for 3 answers and 1.2 times for 9. For 25 it loses 2 to 3%, and 9% on slow cores. A limit of 6 rows for each owner would recover that. It was not added, because
the emulated slow cores keep a server's memory speed, and on a board the memory probably still binds at 8 rows, where merging saves a third of the reads. A real board must decide this.

With two spare shares on Zen 4, these gained nothing either, against 31.9 to 40.1 tokens/s: no pacing (22.6 to 36.2), tiles for every device (27.4 to 39.0), one merged lane (35.6 to 36.2), two unmerged lanes for each owner (19.9 to 27.4), and no holding on the devices (24.1 to 27.7).

**A correction.** This page first said that each tile goes to ten devices, two of which send a digest. That holds only before the exclusions: the quorum is k + f less the excluded devices. A later trace on 14 boards counted
under 1% more products than k for each tile. The measurements above had the exclusions, so they stand, but a spare share is new work and not an upgraded digest. [main-job-on-14-boards.md](main-job-on-14-boards.md) follows up the points below.

## What stands in the way

An answer's token is a chain of 160 rounds, and a station has only 25 rows to fill that chain's waits. More lanes read the shards more often, and fewer leave the nodes idle.

1. **A round costs about 1 ms before its first share arrives,** whatever its size. That is 22% of a lane's time, and the same with or without merging.
2. **Devices finish unevenly.** From half of them to the last takes 32%. Spare work moves that time but does not remove it, because 8 of the 12 honest devices already compute every tile, and each is stalled for a seventh of the time.
3. **Messages cost an owner more than its arithmetic,** 28% against 25%, and a device almost half as much as its products.
4. **Merges are incomplete.** Batches of 4 or 5 rows, which are one owner's part of a lane, took 27% of the time in the devices' product kernels. Hedges and owners that are out of step probably cause them; that was not measured.

The fourth is the one to try next. The first needs a trace of one round across the switch and a device, which these counters do not give.
