# A whole cooperative for one station's surge

## Problem

After a frost warning, 300 questions arrive within a minute, 100 or more of them at one of 40 stations. Their p99 should be 4 minutes at the speed of `13b`, or 6 if that station goes
[dark](continuations.md). At 0f04fac, delegated jobs counted against their owner's 32, a failover pulled them home for good, and all stations were assumed to be equally fast.

The figures of the next two sections are single runs on 20 cores of a shared machine, with `tiny` and one device for each station, throttled to about 2 tokens/s. Every token equals the reference.
Those of 0f04fac were measured earlier with the same set-up, and not alternated with these.

## The owner's limit

| 10 stations, all requests at one | Running at once | Completion p99 | First token p99 |
|---|---|---|---|
| 0f04fac, a quarter of the scale | At most 96 | 83 s, and 31 s with the limit raised | |
| Now, 110 requests | 110 | 33 s | 2 s |
| Now, 300 requests | 300 | 65 s | 7 s |

Raising the limit would let an owner without peers start hundreds of jobs. Instead a job counts until a heartbeat reports it as delegated, so an owner takes 32 more about every half second, and stops when its peers are full.
A paused owner is the exception, because the jobs that wait on it approach their refusal. It reports its peers' free slots, and gets only those.

The balancer had to change too. With delegated jobs in its counts, a coordinator that returned without any would have been given every local answer of the station.

On 2 cores, these 10 stations collapsed: p99 was 174 s for 110 requests, with constant demotions. Their 30 etcd members and 30 coordinators used both cores. A rehearsal needs about half a core for each station.

## Adoption

Coordinator *i* is connected only to coordinator *i* of each peer, so a new owner cannot reach the host of its job.

| Option | Result |
|---|---|
| The host keeps running, and relays through its neighbor | Not built. It needs another channel, a buffer of tokens, and a timeout for orphans |
| Connect all nine pairs | Not built. It triples the connections, and 0.4.0 would refuse them |
| Restart at the same station | It recomputes up to a block, and waits for the others' metadata. This is what a peer of 0.4.0 does |
| **The host gives the job the standby with the id of the home's standby** | Chosen. The peer then performs an ordinary takeover, and the engine is unchanged |

The new owner learns the station from the token records, which also give `computed_at`. With 48 requests at 8 stations and a restart of one home coordinator, the slowest answer took 32 and 32 s,
against 27 and 27 s without the restart. At 0f04fac it took 57 s against 31 s. In all four runs 6 requests were at home. The remaining 5 s were not analysed; two owners then carry the jobs of three.

## Placement

These rules were tested in virtual time only, where the engine is a model. Their gain on real stations is not measured separately.

| Rule | Effect in its test | Rejected |
|---|---|---|
| A host declines a job that was placed on an outdated offer | Two stations that choose at the same moment use two peers instead of one | A random choice among good peers, which still collides, and gives up the cached prefix. A reservation first, which costs every job a round trip |
| Slowness is the part of a difference in pass time that the loads cannot explain | A station with three times the pass time gets 1 of 25 jobs, and the other three get 8 each | Fitting a fixed and a per-row time for each station. An idle station has one sample, and a wrong ratio makes loaded stations look fast |
| Peers report their shared prefixes, and the log names the station of a user's earlier turns | The job goes there although another is idle | Asking peers about each prompt, which would disclose it to all |
| A job moves if its answer would end twice as soon | 24 jobs that a partition kept at home spread over four stations, and then stay | Moving to a peer that has only just returned; an existing test caught that |

At first a pass counted as two rows more than its owner had; the last section changes that. It followed from 5.1 tokens/s for one answer and 35.6 for 25, or about 8 for each owner: 196 and 702 ms, so 69 ms for each row and 127 ms besides.

## The rehearsal

`scripts/surge rehearse` ran on 2 cores, with devices that were throttled to those two rates, an 80 ms round trip and 1% loss. A throttled prompt advances 46 tokens/s, against about 60 on `13b`. Each row is one run, and every token equals the reference.
The working stations have 7 to 10 questions each, as in the target.

| Stations; questions, at the busy one | Faults | Version | Completion p50, p99 | First token p99 |
|---|---|---|---|---|
| 3; 22, 18 | None | 0.4.0 | 157, 189 s | 42 s |
| 3; 22, 18 | None | Now | 145, 182 s | 42 s |
| 3; 15, 12 | The busy station is dark from 45 s for 90 s | 17f3e3aa | 238, 307 s | 84 s |
| 5; 38, 25 | The busy station is dark from 45 s for 180 s, and one is cut off from 20 s for 40 s | Now | 320, 396 s | 112 s |

The first two rows do not differ by more than single runs may. Their load is below the former limit, so they show only that the tool runs both versions. "Now" had no merged lanes yet.
In the third row, the two other stations had 7.5 questions each during the outage, and four answers ended at the busy station after its return. The largest token gap was 12 s at the median, but 69 s for one answer.
That was not analysed. It may have waited for prefixes that only the dark station had cached, which take up to 23 s each.
The last row is beyond the 6 minutes, and is no estimate for 40 stations: the outage took a fifth of the capacity, and both cores were saturated, so that a single answer ran at 4.2 tokens/s. Its answers ended
at the four stations as 8, 8, 9 and 13. The one with 13 had been cut off, and that difference is below the threshold for a move.

## The question for separate machines

One machine cannot answer it, because 40 stations need about 20 cores and have 280 processes, and starved coordinators demote each other.

**Do 40 stations reach a p99 of 4 minutes, and of 6 with the busy station dark, at an 80 ms round trip with 1% loss, uneven load and a partition, with every token correct and no acknowledged request lost?** It also decides three things that only the scale shows:

- Whether declines settle when 120 coordinators place jobs from offers that are half a second old.
- Whether the cached prefixes concentrate the jobs on too few stations, as a cold prefix costs as much as one or two answers.
- Whether the stations that are cut off need a lower threshold for moves.

The smallest cluster for it has 40 machines of 2 cores. Two runs at a time shared them. With the failed attempts, this took 80 core-hours.

## The answer

They do, after one change. [figures-of-0.5.0](figures-of-0.5.0.md#a-surge) has the conditions and the figures. 0.4.0 has one run of each kind, and this version one with the outage.

The first run, at 2e7454ea and with the dark station, had a p99 of 339 s. The 200 questions of the other stations took longer than with 0.4.0, which never moves a job. Each station computed about 2,400 prompt
tokens and 3,800 answer tokens, and *recomputed* about 6,000. The median token gap was the expected 0.28 s, but every answer kept stopping for 6 to 10 s behind the prefill of a job that had just moved in.

| Cause | Change |
|---|---|
| A coordinator offered only its own jobs, but its pass time depends on those of its whole station. The difference counted as slowness, against samples that idle stations keep for an hour. Stations with more jobs therefore looked slow, and their jobs moved | An offer has the jobs and the remaining prompts of the station, from the heartbeats. A pass counts as 7 rows more than the station has: 151 ms for one answer and 614 ms for 25 give 19 ms for each row and 132 ms besides |
| Only the coordinator that had run a job had a sample, so the other two of a slow station got the median | Each coordinator measures its station |
| The hosts took the virtual machines' cores away, some for a quarter of the time, which caused 94 demotions. Each returned the hosted jobs at once, although it lasts 3 s and a recomputation 6 to 20 s | They return after 4 s |

The overhead of 7 rows makes the ratios between stations smaller, so a move now needs a speedup of 1.5 instead of 2. The changes were measured only together, because a run takes 40 machines:

| With the dark station, seed 4101 | 2e7454ea | 2c465881 |
|---|---|---|
| Completion p50, p99 | 264 s, 339 s | 167 s, 230 s |
| First token p99 | 94 s | 69 s |
| Stations that computed a part of an answer, on average | 3.5 | 1.7 |
| Demotions | 94 | 123 |

- **Declines settle.** Five seconds after the last arrival, 20 of the 26 fast stations on the larger side of the partition had 10 or 11 jobs.
- **Prefixes do not concentrate the jobs.** The opposite happens: a station computes about 2,400 prompt tokens, of which its own questions' ends are about 900. A coordinator reports only the prefixes that it has computed itself. Reporting its station's could save up to 20 s, and was not built.
- **The stations that were cut off** had 2 to 7 jobs then, and most had 7 or 8 a minute later.

The slowest answers are those that a slow station keeps by `min_local_job_count`, and those that move several times. Without the outage, the margin is only 7 to 10%.
The stand-in is too narrow to [merge lanes](../docs/design/rounds.md#merged-lanes), and models neither memory limits nor long contexts.

I expected the outage to be the harder case. It costs about 10 s at p99, against 700 s with 0.4.0, whose users wait for their station.
One run with seed 4102 was abandoned before its surge, because a starved machine was not ready within 42 s. The next had 90 s.
