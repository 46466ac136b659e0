# Delegation below the request log

## Problem

Most of 40 stations are idle while one has 25 users. A peer should generate for it without weakening any promise,
and without a central service.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Forward the HTTP request to the peer's API | Two logs for one request, and an API key at every peer |
| Make peers owners in the home station's log | They would need the store, over a wide-area link |
| A `Generator` between the log and the engine | Chosen. Commits, fencing and streams are unchanged, and a failed job restarts from its last token |

Coordinator *i* talks to coordinator *i* only: 39 connections each instead of 117. An offer states the peer's jobs
*without* the receiver's, and the receiver adds its own count, so a burst spreads evenly before any new offer arrives.

## What a review changed

- A pause belongs to a coordinator, but delegation to a job. With one job waiting on a paused engine, the assigner
  would have moved that owner's delegated jobs too, back and forth. Heartbeats now list delegated requests.
- After a failover, an idle peer would have been preferred to the standby that has the cache.
- A peer that sent offers but no tokens held a job forever, and one oversized job backed off the whole peer.

Removing the standby rule or the progress timeout makes `TakenOverAnswerStaysWithItsCache` or
`JobIsRecalledFromAPeerThatProducesNoToken` fail. One case had remained: an owner that is alive but cut off from its
devices hid its pause from the log, and gave its jobs to a peer, although the standby had their cache. It now reports
the pause for 3 s first.

## The burst

The target was a p99 twice as short with three idle peers. With one machine per node, it is **met with 100-token
answers on an earlier engine in two runs of three, and missed with the workload's 400 tokens**: 1.71, 1.58 and 1.58 times.
[The last section](#results-of-version-010) has the set-up and the 400-token runs (commit 306999d). Those were not alternated, for lack of time. A fourth
station's run alone had a p99 of 1,158 s, and no counterpart.

### Placement

The first rule gave each job to the coordinator with the fewest jobs, less 1.5 for a cached prefix. Some coordinators
then computed two long prefixes. Before building another, I compared rules in a model of the burst: 0.85 s per pass
plus 0.135 s per row, prefixes shared within a station, 150 seeds. These are mean gains at p99, and **not measurements**:

| Rule | 100-token answers | 400-token answers |
|---|---|---|
| Job counts, without regard to prefixes | 1.79 | 1.74 |
| Job counts and prefixes, `min_local_job_count = 2` (the first rule) | 1.86 | 1.74 |
| The same with `min_local_job_count = 1` | 2.02 | 1.82 |
| Pending tokens, one job at a time | 1.96 to 2.03 | 1.80 to 1.81 |
| The burst's jobs together, sorted and greedy | 1.94 to 2.00 | 1.75 to 1.81 |
| Together, local search | 2.21 | 1.91 |
| **Together, bin packing under the lowest limit (built)** | 2.21 | 1.90 |
| Bound: the longest request alone on an idle station | 2.64 | 2.30 |

I had expected most from counting tokens instead of jobs. It gains nothing by itself, because the first jobs take the
idle peers before the other prefixes are known. The gain comes from waiting for the burst: its 25 requests were
acknowledged within 100 ms of each other. The cost is 250 ms before the first token, whenever the owner already has a job
and a peer is ready. Weighting by a station's speed was not built, since these four stations differed little.

Measured with 100-token answers on the engine of 5aec486, which had one lane. Each row has its own seed and home station.
The three runs of a row have equal lengths but different prefixes, so none finds a cached prefix. The runs alone
were concurrent, and the others alternated. Completion p50 / p99 in s, and the gain at p99:

| Seed | Alone | First rule | Bin packing, `min_local_job_count = 1` |
|---|---|---|---|
| 77412 | 652 / 715 | 301 / 352, 2.03 | 297 / 314, 2.28 |
| 33190 | 730 / 788 | 306 / 394, 2.00 | 290 / 299, 2.63 |
| 910231 | 561 / 582 | 253 / 337, 1.73 | 276 / 327, 1.78 |

The new rule shortens the p99 by 3 to 24%, and made one median 9% longer. Every token equals the reference.
These gains are partly that engine's fault: alone, its owners stopped waiting for each other's prefixes, and computed
900 to 3,200 tokens twice.

### The limit

With 400 tokens, decoding takes about three quarters of the time or more. The median token gap falls from 2.1 to 2.5 s alone to
1.4 s with peers, because a round's latency hardly falls between 8 rows and 2
([larger-stations.md](larger-stations.md#where-a-rounds-time-goes)). No placement shortens that further, since 12
coordinators cannot have fewer than 2 of 25 jobs each. A network with a shorter round trip than these virtual
machines' should gain more. That was not measured.

### Earlier attempts, with a whole station on one machine

- **On one shared machine, peers made it worse:** 36, 42 and 37 s alone; 80, 82 and 94 s with peers (`tiny`, one core per
  station, load average above 100). Counters in a shorter run showed no recomputation and an even spread, but about
  2.5 times the rounds in total, because 12 small batches replace 3 large ones. The kernel's autogroup scheduling
  probably gave all my processes one share of the CPU. I did not confirm that, and discarded the figures.
- **On one 8-core machine per station, `small` gained 1.10 to 1.36** at p99, and 1.56 to 2.18 at p50. A single request of 400 tokens
  took 57 s on the home machine, and 34, 37 and 51 s on the peers: 64,400 rounds at 0.5 to 0.9 ms each. The whole burst
  took only 75 to 81 s there, so latency per round is the limit, not throughput.
- **`13b` gained 1.10 to 1.35** at p99, and 1.90 to 2.41 at p50. I expected more, because `13b` is not bound by round
  latency. But the home station ran 47,300 to 48,600 rounds for its 7 jobs, against 50,500 for all 25: each of its three
  owners still makes one pass over the weights per token, and here 14 devices share one machine's memory bandwidth.

The p99 values in s, alone and with peers: 81.1 / 59.6, 75.0 / 62.9 and 77.6 / 70.2 on `small`; 79.8 / 61.7, 79.3 / 58.6 and
67.8 / 61.7 on `13b`, with 16 prompt and 48 answer tokens.

## Forty stations

The first attempt lost 11 stations at start. Nine logged a port that the machine's own network already used, and two never
became ready, probably for the same reason. The other 29 completed all their requests correctly, with the link between the
groups cut for the second half. The second attempt used fixed ports and 2-core machines. All 20,000
requests of 8 to 48 tokens were correct, with 81 node faults and a 40 s partition; the busiest station's own devices
generated 11,490 of the 132,912 tokens that its clients received.

The run was repeated at aa300cc, after placement had been rewritten. On 20 cores of one machine, the 680 processes made
only about 100 tokens/s, and that attempt was stopped unchecked. On separate machines, the first run was correct, but a
mistake in its driver skipped every pause and ended a station's faults at the first one. The second is in the last section.

A cluster test first killed a home coordinator while 3 of that station's 4 devices were down, and waited forever for new
answers. The store cannot acknowledge in that state, by design (journal/store-recovery.md), so the test now kills the
coordinator while the devices are up, and the limit is in docs/guide/fleet.md.

## Results of version 0.1.0

All figures are from shared AMD EPYC virtual machines, whose speeds vary. None is a real board.
`tools/fleet_benchmark.py` runs both kinds of experiment on one machine, without the network delay.

### Forty stations under faults

| Item | Value |
|---|---|
| Set-up | `tiny`, each station as `codedlm up` on its own 4-core machine; two groups of 20, with an 80 ms round trip and 1% loss between them |
| Load | 20,000 requests of 8 to 32 tokens, spread by a Zipf law; at most 25 open per station |
| Faults | In the first 70 s: 26 whole stations killed for 5 s, 15 single coordinators for 5 s, 30 times 8 devices for 5 s, 23 stations paused for 8 s; the link between the groups cut for 40 s |
| Result | All 20,000 completed within 113 s, and all 398,320 tokens equal the reference. None was refused |
| The busiest station | 4,708 requests, during which it was killed once and lost 8 devices once |

### One station's burst of 25 requests, with three idle peers

`13b` on four stations of 17 machines each, with an 80 ms round trip between stations. Links are capped at 1 Gbit/s
and carry no multicast. Devices have 1 core, and coordinators 2 with `thread_count = 1`. The load is
`scripts/load generate burst --no-faults --seed SEED`, with 400-token answers, and each row has another home station.
The runs alone came first; the runs with peers had the same lengths and new prefixes. Every token equals the reference.

| Seed | Completion p50 / p99 alone, s | With peers, s | Gain at p99 | First token p99 alone, and with peers, s |
|---|---|---|---|---|
| 148207 | 1,192 / 1,270 | 657 / 745 | 1.71 | 365, 144 |
| 690412 | 1,175 / 1,227 | 629 / 775 | 1.58 | 251, 108 |
| 275533 | 1,104 / 1,164 | 666 / 739 | 1.58 | 320, 169 |

Peers shorten only the part of an answer's time that grows with the batch. On this network the median token gap is 2.1
to 2.5 s alone, and still 1.4 s with about two jobs per coordinator.
