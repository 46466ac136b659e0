# The main job on 14 boards, before and after

## The question

On 14 boards, version 0.5.0 needed 2.15 times the limit of its links for a burst, and its devices were the busiest resource. The aim was 0.8 times its p99, which is 1.7 times that limit. **The result is 0.79, 0.84 and 0.83 times, so the aim is missed.**

```sh
scripts/benchmark --model /tmp/13b --seed 27101 --stalls per-second --tokens 280 --prompt-scale 0.7 --measures burst --variant "--boards 14 --link-mbit-per-s 1000"
```

0813c3b3 and 6f4ff8d5 alternated with the seeds 27101 to 27103, which no experiment had used. The model has all 40 layers, and every token equalled the reference. The machine was an otherwise idle virtual Zen 3 with one core for each node.
In the third pair, its host withheld 1.1% and 0.5% of the CPU time, and under 0.01% in the others. With seed 61107, 0f04fac had taken 357, 353 and 332 s, and 0813c3b3 281, 304 and 292 s.

## The table

The first rows have all three runs. The others are those of seed 27102, whose ratio is the worst.

| Question | Measure | Before | After |
|---|---|---|---|
| How long? | The whole job, s | 296, 268, 267 | **234, 224, 221** |
| The limit | The bytes of the busiest coordinator's incoming port, at 941 Mbit/s, s | 136, 128, 127 | 132, 124, 119 |
| | The job, as a multiple of that | 2.2, 2.1, 2.1 | **1.8, 1.8, 1.9** |
| | The CPU time of the mean device, s | 203, 184, 184 | 162, 158, 154 |
| | That of the busiest owner, s | 158, 136, 135 | 134, 123, 121 |
| | Prompt tokens that were computed | 4,616, 4,053, 4,146 | 4,123, 3,911, 3,184 |
| Requests | First token: median, slowest 1%, s | 84, 107 | 57, 78 |
| | Last token, s | 261, 268 | 219, 224 |
| | Token gap: median, slowest 1%, largest, s | 0.59, 1.35, 1.75 | 0.52, 1.73, 2.37 |
| When half of the devices had finished a round, when 90% had, and when the last necessary one had; ms after the owner's last input | Answers: Q, K and V | 1.4, 1.6, 1.8 | 1.5, 1.6, 1.8 |
| | Answers: output | 1.4, 1.5, 1.8 | 1.4, 1.5, 1.7 |
| | Answers: gate and up | 4.4, 5.3, 7.0 | 4.4, 4.8, 5.6 |
| | Answers: down | 1.4, 1.7, 2.4 | 1.6, 1.8, 2.2 |
| | Prompts: Q, K and V | 6.4, 7.1, 9.0 | 7.3, 8.2, 10.8 |
| | Prompts: output | 4.7, 5.3, 7.0 | 5.5, 6.2, 8.7 |
| | Prompts: gate and up | 88, 109, 139 | 75, 87, 111 |
| | Prompts: down | 7.1, 11.6, 21.3 | 8.1, 10.7, 18.9 |
| What a lane waited for, as a share of its time: answers; prompts | Its owner's attention and other steps | 9%; 6% | 11%; 6% |
| | The other owners' rows | 7%; 0% | 8%; 0% |
| | The first share | 25%; 22% | 29%; 30% |
| | From there to half of the devices | 27%; 33% | 29%; 28% |
| | From there to 90% | 10%; 14% | 7%; 10% |
| | **The tail** | **20%; 22%** | **12%; 22%** |
| | Its owner's decoding and check | 4%; 3% | 4%; 4% |
| Why the last device was last, in the same shares | A fault | 5.8%; 16.9% | 5.2%; 17.0% |
| | It was slower, with no more work | 11.3%; 4.0% | 5.4%; 3.9% |
| | It had over a tenth more work | 2.5%; 1.3% | 1.4%; 1.5% |
| An honest device's time | Computing: products; coding | 58%; 2% | 60%; 2% |
| | Sending and receiving, with allocation and bookkeeping | 12% | 12% |
| | On disk | 0.1% | 0.1% |
| | Waiting for a round, or for other owners' rows | 13% | 11% |
| | Not running: its stalls, the reboot, and sleep | 16% | 16% |
| A coordinator's time | Computing: attention, decoding and checks; self-check | 22%; 3% | 24%; 3% |
| | Sending and receiving, with allocation and bookkeeping | 18% | 20% |
| | On disk: its etcd member's CPU time | 4% | 4% |
| | Waiting for shares | 54% | 49% |
| Links | The busiest incoming port of a coordinator; of a device | 48%; 39% | 55%; 46% |

The phases come from the coordinators' counters. The nodes' shares come from `perf record -e cpu-clock -F 29` during the whole job of both versions, with the symbols sorted by name. Every symbol that is neither arithmetic nor
recognizably polling counts as sending and receiving, so that share is too high: [timestamps](first-share.md#what-messages-cost) give 7 to 8% for a device.

## Each change alone

Whole jobs vary by more than most of these gains, so each was switched on and off within one running station, unless it says otherwise. No whole job on 40 layers was timed for one change, and the gains do not simply add.

| Change | Gain alone | Machine |
|---|---|---|
| [A shared prefix's tail is computed once](shared-prefix-tails.md) | 4 to 23% fewer prompt tokens in the runs above | Any |
| [The first answers are paced](answer-pacing.md) | 11 to 35% more prompt tokens/s beside answers. It raises the largest token gap from 1.7 to 2.4 s | Emerald Rapids |
| [Tiles follow the latest speeds](load-reports.md) | 7% more answer tokens/s | Zen 3 |
| [A lagging owner goes first](load-reports.md#why-merges-were-incomplete) | 1 to 4% while owners are preempted on purpose | Emerald Rapids |
| [Tags in place of SHA-256](first-share.md#tags-in-place-of-sha-256) | 2.4 ± 0.9% for answers | Emerald Rapids |
| [A device reads its backlog before it replies](first-share.md#waking-from-a-stall) | About 1%, which is within the error | Emerald Rapids |
| [AVX2 lanes in registers, and a reordered loop](register-lanes.md) | 1 to 3% of the devices' steps; 3 to 5% for 5-bit shards in a separate benchmark | Zen 3 |

The bug fixes between 0813c3b3 and 3375547b cost nothing measurable. On 8 layers, their p99 was 60.5, 61.0 and 60.7 s against 60.9, 59.1 and 60.0 s, without a comparison of the tokens.

## What stands in the way

**The devices still bind.** They wait for 11% of the time, so the missing 2 to 4% would need a third of all their waits, or less work.

1. **Products take 60% of the time.** They reach about 100 to 120 GMAC/s, and a loop of bare instructions reaches [124 to 128](register-lanes.md#where-the-gap-comes-from) while this many virtual cores are busy. Strassen's algorithm gained nothing on Zen 3.
2. **Stalls and the reboot take 16%.** By calculation, fewer than six of the nine honest devices run for 2% of the time, and for 8% while one reboots. No round can end then.
3. **Messages take 7 to 12%,** mostly in the kernel, and fewer but larger replies lose.
4. **The remaining waits are the answers' chain of rounds.** Spare tiles, steps for held rounds, and a third lane each tried to fill them, and each gained nothing or lost.

What is left to try is small. A planned move of an answer could wait for the next merged pass, for an estimated 2 s. And the last 12 to 20 answers run in two lanes of under 11 rows, which are bound by memory.
