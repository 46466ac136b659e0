# The secondary targets against 0.4.0

[figures-of-0.5.0](figures-of-0.5.0.md#version-050) has every run, with its commit and command. Each measure alternated three times on an idle Zen 3, and every checked token equalled the reference.
Most runs have few layers and windows of seconds, so that all of them fitted into two hours. Repetitions differ by up to a third, and those of long contexts by up to a half.

| Target | Layers | Result, by medians | Met |
|---|---|---|---|
| 25 answers 1.4 times as fast on 17 boards | 40; 6 | 1.35; 1.14 | No |
| The same on 14 boards | 6 | 1.34 | No |
| The same with slow cores | 40 | 1.34 | No |
| A question 1.25 times as fast | 6 | 1.04 | No |
| No slower without liars; with relays | 6 | 1.25; 1.19 | Yes |
| The leader's loss costs no more | 4 | It adds 1.01 s to a gap against 0.76 s, and the p99 is 11.2 s against 12.7 s | Only at p99 |
| Sessions of 4,000 tokens twice as fast, on 14 boards | 2 | 1.62, 1.70 and 1.74 in the three pairs | No |
| Those at 60% of the short-context rate | 2 | 77, 80 and 87% | Yes |
| A sick leader adds at most 3 s | 4 | Up to 2.95 s | Narrowly |
| It costs no more at p99 than a killed one | 4 | Medians of 11.4 to 12.7 s against 11.2 s | No |
| Idle-time audits cost at most 2% | 4 | 3% in the mean, with a spread of 10% | Not resolved |
| A question beside a batch takes at most a quarter longer | 4 | 1, 52 and 20% longer | In two of three runs |

The speedup of long contexts is below the 2.04 of [one earlier run](long-contexts.md#results). Whether a commit or the host caused the difference is not known.

Not measured: long contexts on 17 boards, the time of a lone audit, and the ARM estimate of the last commit.
Three pairs of `context` and `question` on 40 layers also ran, with right tokens, but a faulty output filter discarded their rates.
