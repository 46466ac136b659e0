# The baseline

Later versions are measured against commit d5cf510, the *baseline*. It is the first commit that
runs the main job end to end and passes every stage of `./test`. The stages were run one by one.

It sends every request by unicast, to a quorum and one spare, in whole rounds. It already has the
coded cache, because sessions were built on blocks from the start, and devices merge rounds for one
matrix when they happen to be queued together.

## First figures

From the earlier commit e26810f, which lacks that merging and hedges later. One run
each on a Zen 5 virtual machine that was shared with builds, at load averages of 30 to 40. Two
devices lied, all stalled in 1 round of 1,000, and one was killed and restarted. Every token equalled
the reference, and exactly the two liars were excluded.

| | `13b`, burst of 25, pinned | `small`, `peak` with a leader kill, unpinned |
|---|---|---|
| Output tokens | 10,000 | 40,000 |
| Completion, p50 and p99 | 289 s and 378 s | 99 s and 116 s |
| First token, p50 and p99 | 42 s and 232 s | 5.4 s and 25 s |
| Largest token gap | 2.7 s | 1.5 s |
| Tokens/s over the run | 26.4 | 100.4 |
| Bytes per computed token | 16.6 MB | 1.56 MB |
| Peak resident memory, coordinator and device | 1.32 GB and 1.37 GB | 0.45 GB and 0.11 GB |

```sh
scripts/load generate burst --preset 13b --seed 2 > burst.json
scripts/load run burst.json --model MODEL --pin-cores
scripts/load generate peak --preset small --seed 1 --kill-leader-at 0.6 > peak.json
```

The tag has one known defect that release builds did not show: two modules defined a type named
`StationSpec`. A ThreadSanitizer build aborted on it, and a test now rejects duplicate type names.

## The tag against commit 69560a3

In three alternating pairs on Zen 3, with prompts cut to a third and answers of 24 tokens, p99 completion fell from
163, 127 and 127 s to 120, 113 and 94 s. The p99 token gap rose from 5.9, 5.9 and 5.1 s to 12.0, 13.7 and 11.0 s.
[tail.md](tail.md#the-burst-against-the-baseline) has the later comparison. The likely cause
of the gaps is that prompts of one burst now fill 128-row passes ([speed.md](speed.md)); it was not
isolated. The newer runs include busy polling. The burst was shortened to fit a benchmark's time limit,
so it is mostly prefill.
