# Version 0.3.0 against 0.2.0

All runs have the 5-bit `13b`, the emulated gigabit switch, two liars, stalls, and a key for each conversation. The old commit is b24739b, run by today's
`scripts/benchmark`. The new one is fa7360a. [speed-targets.md](speed-targets.md) has the secondary targets, and [slow-networks.md](slow-networks.md) the separate machines.

## Shortened pairs

The versions alternated. A burst is `--tokens 80 --prompt-scale 0.2 --measures burst`, with a reboot, and the new version ran each burst twice. Times are in seconds.

| Host | Seed | b24739b: p99, largest gap | fa7360a: p99 | Largest gap |
|---|---|---|---|---|
| Idle Zen 3, AVX2 | 77201 | 86.0, 2.82 | 71.3, 69.0 | 2.02, 1.96 |
| | 77202 | 88.3, 3.47 | 76.1, 78.2 | 2.12, 2.05 |
| | 77203 | 83.7, 2.06 | 76.0, 74.0 | 2.03, 2.04 |
| Shared Zen 4 | 88101 | 88.0, 2.75 | 77.9, 79.9 | 2.31, 2.40 |
| | 88102 | 81.9, 2.87 | 75.2, 90.0 | 2.37, 2.33 |
| | 88103 | 90.7, 5.33 | 75.3, 77.9 | 2.31, 2.59 |

The store was never unavailable. On Zen 3, every token equalled the reference, and the same runs also gave these figures, with the seeds 77301 to 77303:

| Measure | b24739b | fa7360a |
|---|---|---|
| 25 answers at 900 positions, tokens/s | 31.3, 30.0, 30.8 | 28.7, 32.3, 31.9 |
| One answer, tokens/s | 5.5, 5.7, 5.6 | 3.0, 5.35, 5.8 |
| A question of 1,000 tokens with 400 tokens of answer, s | 96.3, 93.1, 100.7 | 117.6, 93.4, 91.9 |

The host withheld 87 CPU seconds from the first run of fa7360a, and about one from each other run.

These runs on Zen 4 had the seeds 88201 to 88203, and 24 tokens for each answer:

| Tokens/s | b24739b | fa7360a |
|---|---|---|
| 25 answers at 900 positions | 35.6, 31.8, 33.4 | 34.1, 32.5, 36.3 |
| One answer | 5.9, 5.3, 5.0 | 6.3, 5.85, 6.8 |
| One prompt of 1,000 tokens | 62.6, 58.6, 64.1 | 67.2, 65.1, 67.0 |

## The full `peak`

Seed 61877, on the shared Zen 4 host, while builds and tests ran on its other cores. Every token equalled the reference.

| Commit | Completion p50, p99 | First token p50, p99 | Largest gap | Tokens/s |
|---|---|---|---|---|
| fa7360a | 324, 404 s | 34, 92 s | 2.84 s | 29.0 |
| b24739b, right after it | 350, 388 s | 38, 97 s | 4.18 s | 28.1 |

The new version's first wave ended after 326 s. Its p99 comes from the second wave. From 610 to 680 s, every answer's gap rose from 0.7 s to about 1.6 s, although the slowdown began
before the next prompt arrived, and no node logged anything. I suspect other work on the host, but have no record that shows it.

## A rebuild at 25 x 4,000 tokens

`--seed 48611 --tokens 240 --measures rebuild`, shortly before fa7360a, on the same host. Every token equalled the reference.

| Interval | Length | Tokens/s | Gap p50, p99, largest |
|---|---|---|---|
| Before the reboot | 97 s | 12.5 | 1.96, 3.62, 4.00 s |
| The rebuild | 218 s | 12.3 | 2.00, 2.71, 3.41 s |
| After it | 155 s | 11.8 | 1.90, 2.50, 2.89 s |

The rebuild stalls no answer. The passes are slow throughout, because a third of an owner's cache is not resident at this size, and each layer then needs cache rounds.

## A long prompt beside 6 answers

`--seed 5502 --window-s 12 --measures long-prompt`, once, with fa7360a on Zen 4. The 4,000 tokens took 149 s, against a target of 120 s. The answers' p99 gap
was 0.79 s before and during it, and their median rose from 0.34 to 0.55 s. The tokens were not compared with the reference.

## The cost of the self-check and of the new control plane

Commits 0f04fac and ab168af alternated three times on an idle Zen 3, on the 5-bit `13b` with gigabit links, two liars and stalls. Every answer equalled the reference.
The later commit adds the gate of the self-check, demotion, and one store write for each delivery. None of these shows beyond the spread of the runs.

| Measure | 0f04fac | ab168af |
|---|---|---|
| 25 answers of 48 tokens, tokens/s | 34.6, 37.1, 35.8 | 34.4, 36.3, 35.6 |
| Their largest token gap, s | 1.36, 1.20, 1.26 | 1.21, 1.14, 1.14 |
| One answer, tokens/s | 5.0, 5.7, 5.0 | 5.0, 5.2, 5.1 |
| First token of a 1,000-token prompt, s | 17.9, 16.9, 16.5 | 16.0, 16.4, 17.7 |
