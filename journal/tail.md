# The tail: faults, a slow board, a lost leader and long prompts

All figures are `13b` over loopback, on the Zen 3 machine of [trade-offs.md](trade-offs.md), where
the devices' compute is the limit. Cells list three runs, each with a new seed and a new station.
Every answer equalled the reference, and exactly the two liars were excluded.
[docs/development/benchmarks.md](../docs/development/benchmarks.md) describes the measures.

A full `peak` would take about half an hour there, so these are its first 25 requests, shortened. With
25 requests, p99 completion is the slowest request.

## Faults over no faults

The target is 1.15 or less. One station runs the burst without faults, and then the same lengths with
new tokens and all faults: finding two liars, stalls, and a device that is down from 30% to 50% of
the tokens and is then rebuilt.

| Commit; prompt length, answer tokens | p99 completion without faults, s | With faults, s | Ratio |
|---|---|---|---|
| 306999d; 20%, 32 | 54.8, 64.2, 69.1 | 57.7, 67.4, 68.1 | 1.05, 1.05, 0.99 |
| f56dddf; 25%, 100 | 97.5, 106.2, 114.1 | 116.3, 117.6, 121.1 | **1.19**, 1.11, 1.06 |

Five of six runs meet the target, and one misses it. The runs with faults agree within 4% in the second
row; the ratio moves because the runs without faults differ by 17%.

The cost is not in the tail alone. The median gap rises from 0.53 to 0.61 s to 0.63 to 0.65 s, and only
1% of the rounds are hedged. The likely cause is that 12 devices, and for a while 11, share the work of
14, which alone would cost 17% where compute is the limit. The faults were not timed one by one.

## A board at half speed

One honest device takes twice its measured compute time for each round, on top of the liars and stalls.
Decode of 25 requests at 5f0069c:

| | Tokens/s | p99 token gap, s | Hedged rounds |
|---|---|---|---|
| Before | 30.7, 34.4, 27.3 | 0.91, 0.80, 1.05 | 2 to 3% |
| With the slow board | 29.6, 33.1, 27.7 | 1.00, 0.91, 1.06 | 3 to 4% |

It costs at most 4%, about the half of one device in 12 that is gone. Nothing needed a change.

## The leader is lost in a burst

SIGKILL at 60% of the tokens, with the faults of `peak` on, at 306999d. Prompts have 10% of their
length and answers 16 tokens, so some prompts are still being prefilled at the kill.

| Figure | Runs |
|---|---|
| Largest token gap from the kill on, s | 2.38, 2.64, 2.03 |
| Largest token gap of the whole run, s | 3.14, 3.98, 3.76 |
| Median gap from the kill on, s | 0.66, 0.61, 0.56 |

No request was lost. The failover is shorter than the gaps that the burst's own prefill causes. The
same traffic was not run without the kill, so its cost in completion time is unknown.

## Running answers during a long prefill

The target is a gap within 2 times. 24 answers run, and a 4,000-token prompt arrives, at 306999d:

| Token gap, s | Before | During the first 20 s |
|---|---|---|
| p50 | 0.68, 0.66, 0.67 | 0.70, 0.67, 0.76 |
| p99 | 0.93, 0.79, 0.78 | 1.04, 1.02, 1.21 |
| Mean of the slowest answer | 0.74, 0.70, 0.67 | 0.89, 0.85, 0.94 |

The worst ratio is 1.55. Two limits apply. The prompt advanced only 8 tokens/s, one chunk of 8 rows per
pass, so it would need 500 s on this machine. And the window covered its first 170 positions, where
attention costs little.

The first version of this measure let the answers end on their own, long before the prompt. It also
showed only percentiles of all gaps, although two thirds of the answers have another owner than the
prompt.

## Shared prefixes and starvation

We considered sending the requests of one prefix to one owner. Under a Zipf law, 48% of them would go
to one coordinator, and there is no compute to save: owners wait for each other's blocks, so a burst
already computes a shared block once. The bursts at f56dddf prefilled 2,159 of 4,527, 2,194 of 5,074 and
2,358 of 4,982 prompt tokens. It was not built.

An owner prefills first the prompt that others wait for, and otherwise the shortest. A prompt's rank is
its length plus the owner's count of prefilled tokens at its admission. Later prompts therefore overtake
it only until the owner has prefilled that length again, so none starves. That bound is from reading
the planner, not from a measurement. The assigner serves the user with the fewest running requests
first, whatever the prefix.

## The burst against the baseline

The baseline, d5cf510, and f56dddf ran alternately: prompts of 25%, answers of 100 tokens, all faults. The
baseline's liars were excluded before its run; f56dddf had to find them during it.

| Figure | d5cf510 | f56dddf |
|---|---|---|
| Completion p50, s | 172, 166, 174 | 111, 114, 113 |
| Completion p99, s | 186, 182, 195 | 116, 118, 121 |
| First token p50, s | 41.5, 38.6, 39.0 | 34.4, 33.0, 34.8 |
| First token p99, s | 100, 91, 110 | 57, 57, 75 |
| Token gap p50, s | 1.05, 1.06, 1.03 | 0.65, 0.63, 0.64 |
| Token gap p99, s | 3.95, 3.44, 4.44 | 3.31, 3.21, 3.29 |
| Largest token gap, s | 7.49, 5.35, 6.65 | 3.50, 3.66, 4.33 |
| Output tokens/s, prefill included | 13.4, 13.7, 12.8 | 21.5, 21.3, 20.6 |
| MB per computed token | 17.4, 17.6, 17.7 | 6.0, 6.0, 6.0 |
| One request afterwards, tokens/s | 4.0, 4.2, 4.4 | 6.5, 6.3, 6.3 |

An earlier version had twice the baseline's p99 gap ([baseline.md](baseline.md)); it is now below it.
The newer version busy-polls, which the baseline cannot.

```sh
options="--model /tmp/13b --seed 48151 --tokens 100 --prompt-scale 0.25"   # then 48152 and 48153
CODEDLM_BINARY=BASELINE/build/bin/codedlm scripts/benchmark $options --measures burst single
scripts/benchmark $options --measures fault-cost:25 single
```

## Counting prompt tokens when choosing an owner

Commit 748360f differs from f56dddf in that rule. They ran alternately on a burst with prompts of 25%
and answers of 32 tokens, with all faults.

| Figure, s | f56dddf | 748360f |
|---|---|---|
| Completion p99 | 83.9, 77.4, 84.3 | 73.4, 81.3, 86.3 |
| First token p99 | 74.8, 60.8, 76.2 | 58.1, 64.8, 74.3 |
| Token gap p99 | 4.13, 3.62, 3.24 | 3.14, 3.60, 3.32 |
| Largest token gap | 4.96, 3.88, 3.41 | 3.63, 3.78, **9.66** |

One pair is 13% better and two are 2 to 5% worse, so these runs show no gain. Short prompts understate
the rule, which weighs them against 400 tokens per job.

The gap of 9.66 s (seed 7263) is unexplained. The other eight runs of these two commits in the last two
tables stay under 5 s, and at most 1% of that run's gaps exceed 3.32 s.
The station's logs were not kept.

## The final version against the baseline

The baseline, d5cf510, and 0d2d81c ran alternately with the same command: `--tokens 48 --prompt-scale 0.15
--measures burst single`, seeds 93411 to 93413, all faults. Both had excluded the liars before the burst.

| Figure | d5cf510 | 0d2d81c |
|---|---|---|
| Completion p50, s | 93.4, 93.8, 101.3 | 70.0, 76.8, 82.0 |
| Completion p99, s | 105.3, 100.6, 114.1 | 77.5, 83.0, 91.6 |
| First token p50, s | 26.0, 36.7, 32.1 | 20.0, 25.5, 28.5 |
| First token p99, s | 68.8, 64.5, 81.6 | 52.4, 59.5, 69.7 |
| Token gap p50, s | 1.13, 1.01, 1.00 | 0.79, 0.79, 0.83 |
| Token gap p99, s | 4.83, 4.63, 4.86 | 3.35, 3.76, 3.50 |
| Largest token gap, s | 6.00, 5.77, 5.49 | 3.80, 3.87, 3.87 |
| Output tokens/s, prefill included | 11.4, 11.9, 10.5 | 15.5, 14.4, 13.1 |
| MB per computed token | 17.3, 17.7, 17.5 | 5.9, 5.9, 5.9 |
| One request afterwards, tokens/s | 4.1, 4.1, 4.6 | 6.4, 6.1, 5.7 |

p99 completion is 1.36, 1.21 and 1.25 times better, against 1.55 to 1.61 for f56dddf above. This burst
is shorter, and ran on a new virtual machine of the same type, whose virtual CPUs waited up to 64 s per run
for the host. These runs do not separate the two causes. The direct comparison of f56dddf and 748360f
showed no loss of that size.
