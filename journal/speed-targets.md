# The secondary speed targets

Several targets had not been measured since the [lean rounds](lean-rounds.md) and the [planner](one-scheduler.md). The machines are five
otherwise idle virtual machines with 32 cores of Zen 3 (AVX2), called A to E. The model is the 5-bit `13b` behind the emulated gigabit
switch, with two liars and stalls. **Tokens were compared with the reference only where this page says so.**

| Machine | Commit | Remark |
|---|---|---|
| A | d6595d2 | |
| B, C | 95725a6 with switches | The shape of `13b` with 8 layers, and constants read from shared memory. B's windows of 12 tokens vary by 10% |
| D | 0134acf with switches | Prompts get every third step unless stated. The host withheld 57 CPU seconds from the runs of `small` |
| E | The commit that gives prompts every third step | The host withheld 587 CPU seconds in 372 s |

```sh
gigabit="--link-mbit-per-s 1000"
run() { scripts/benchmark --model /tmp/13b --directory /dev/shm/station --histories /tmp/histories "$@"; }
run --seed 5001 --tokens 48 --prompt-scale 0.08 --measures leader-loss slow-leader --variant "$gigabit"  # D: 5403, 40 tokens
run --seed 5005 --tokens 48 --prompt-scale 0.08 --measures fault-cost:25 --variant "$gigabit"            # D: 5402, 40 tokens
run --seed 5102 --tokens 16 --measures decode single single --variant "$gigabit" \
  --variant "$gigabit --loss-fraction 0.01" --variant "$gigabit --slow-cores"                            # Then 5104 and 5106
run --seed 5102 --tokens 16 --no-liars --measures decode single single --variant "$gigabit"
run --seed 5003 --window-s 15 --measures long-prompt --variant "$gigabit"                                # E: 5501, 12 s
scripts/benchmark --model /tmp/small --preset small --sharing one-user --seed 1 --tokens 64              # Then 2 to 6
scripts/benchmark --model SMOLLM2 --sharing none --tokens 24
```

## Faults

| Measure | Target | A | D |
|---|---|---|---|
| `leader-loss`, added to a gap | 3 s | 1.09 s | 1.59 s |
| `slow-leader`, added to a gap | 3 s | 2.46 s | 2.01 s |
| p99 with faults, over that without | 1.15 | 47.8 / 48.7 = 0.98 | 47.8 / 45.5 = 1.05, and with every 25th step 52.2 / 53.8 = 0.97 |

The answers of the first two rows equalled the reference.

## A long prompt beside 6 answers

On A, 4,000 tokens took **361 s**, against a target of 120 s. The p99 gap was 0.79 s before and 0.69 s during the prompt. Three owners with two
answers each read every shard three times per token, so the devices are hardly ever idle, and a prompt got one step in 25. My first
guess was the limit of 31 rows that had replaced the row controller. It matters less. These are single runs of 580 tokens on C, where
prompts alone reach 285 tokens/s. The p99 gap before the prompt was 0.20 to 0.22 s, and once 0.40 s:

| Rows, lanes | The prompt's steps | Tokens/s | p99 gap |
|---|---|---|---|
| 31, 1 | Every 25th | 51 | 0.15 |
| 48, 2 | | 63 | 0.17 |
| 64 in 1, 2 and 4 lanes | | 68, 77, 75 | 0.18, 0.16, 0.19 |
| 96 in 2 and 3 lanes | | 94, 83 | 0.26, 0.24 |
| 128, 2 | | 102 | 0.23 |
| 64, 2 | Every fifth | 103 | 0.28 |
| **31, 1** | **Every third** | **123** | **0.21** |

Prompts now get every third step. On D, the bursts above were no slower with it, and their largest gaps were 1.94 and 2.10 s against 1.94 and 1.98 s.
**The target is still missed.** On E the prompt took 236 s, with p99 gaps of 1.87 s before and 1.79 s during it. That host was so busy that the
answers alone ran at a third of their speed on A. On D, the run exceeded my timeout of 260 s, which included the station's first start. The same sweep on B, and
`interference` on D and E, were lost to timeouts too.

Every second step gave 30 tokens/s for 800 tokens on D, with a median gap of 1.6 times and an unchanged p99. That is still too slow, and it was not tried in a burst.

## A healthy station, packet loss and slow cores

Tokens/s on A, alternating. One answer is the mean of two windows.

| Station | 25 answers | Ratio | One answer | Ratio | Target |
|---|---|---|---|---|---|
| Two excluded liars | 33.1, 36.2, 34.9 | | 5.25, 5.8, 5.7 | | |
| Healthy | 32.7, 35.1, 34.4 | 0.98 | 5.0, 5.4, 5.2 | 0.93 | 0.95 |
| 1% loss | 30.0, 30.7, 32.0 | 0.89 | 4.6, 4.85, 4.95 | 0.86 | 0.90 |
| Slow cores | 20.9, 25.1, 23.1 | 0.66 | 2.75, 3.75, 3.0 | 0.57 | 0.80 |

**Healthy.** On D, one answer had 5.1 tokens/s against 4.7 with liars, and on C 23 against 28 with unequal windows, so the difference between two starts
exceeds the target. The guess was that digests delay the next round. None of these made a difference: digest steps of a quarter of the size, prefetching before
the digests, predicting the next shard only from shares, and verifying digests at bulk priority.

**Loss.** Twice as many of one answer's rounds are hedged, and 5% instead of 3% for 25. On C, 155 ± 3 tokens/s (199 without loss) became 152 and 151 with replies of 2 and 4
times the size, and 146 with a probe after 150 µs. B had suggested a gain of 12% from the larger replies, which was noise. The cause is presumably still
[the repair that nearly every round waits for](packet-loss.md).

**Slow cores.** The engine's thread spends its time on messages: 10% of its samples are ciphers, 14% `malloc` and copies, and 57% the kernel, about half of that the emulated
preemption. The workers cannot take any of it. The gains below are small, and none is built:

| Setting | Tokens/s on C | On B |
|---|---|---|
| Default | 122 ± 3 | 98 |
| Groups of 5,000 values | 126 ± 3 | 106 |
| The same, with all attention on workers, where long contexts already are | 129 ± 2 | 108 |
| The same groups, with workers that poll | 127 ± 4 | |
| The same groups, with replies of 4 times the size | 128 ± 3 | |
| All of them | 131 ± 2 | 112 |

## `small` on loopback

Tokens/s, alternating. Every answer equalled the reference. **The target, the speed of 3606959, is missed.**

| Measure | 3606959 | Now | With a spare share |
|---|---|---|---|
| 25 answers, A | 451, 401, 440 | 351, 333, 303 | |
| 25 answers, D | 409, 351, 503 | 338, 335, 331 | 301, 353, 381 |
| One answer, A | 28.9, 28.5, 31.4 | 25.1, 27.6, 25.6 | |
| One answer, D | 28.0, 23.0, 43.1 | 32.2, 22.5, 30.2 | 22.3, 31.1, 26.4 |
| Prompts, A | 1,088, 1,045, 1,185 | 948, 932, 955 | |

On C both versions ran nearly the same number of rounds, of 370 and 450 µs. The owner's profiles are flat and alike, except that the Rice code takes 4%, and
polling about 10% more. That matches the stalls: 2% of the rounds wait 2 ms for a hedge, where 3606959 had spare shares. A spare share for shards of one tile removed the hedges, but
showed no gain above that host's noise, and costs an eighth more traffic. It is not built. On B, slices of 10 or 500 µs for the loop's tasks, and one group and one frame for each round, changed nothing.

## Traffic on SmolLM2-1.7B

MB per token at 5 and 8 bits, at 95725a6 on 11 busy cores of Zen 4 over loopback. Such cores make 10 to 20% of the rounds hedge, which gave ratios from 0.73 to 0.78. These
runs therefore had 100 times the deadlines, and hedged at most 3%. The first run of each model equalled the reference.

| Measure | 5 bits | 8 bits | Ratio |
|---|---|---|---|
| 25 answers | 1.410, 1.422, 1.415 | 1.872, 1.878, 1.868 | 0.756 |
| One answer | 1.444, 1.443, 1.451 | 1.898, 1.898, 1.910 | 0.760 |
| Prompts | 1.435, 1.441, 1.426 | 1.857, 1.874, 1.857 | 0.770 |

**The target of 0.75 is missed by 1%.** The shares are already entropy-coded, and the cache's shares have the same size at both widths. Narrower inputs
[reach 0.745 but miss the accuracy target](five-bit-import.md#traffic-against-quality), so nothing was changed.
