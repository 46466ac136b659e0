# Pipelining a pass, and scheduling a burst

## Problem

An owner ran one pass at a time, and each stage in sequence: request, device work, replies, decoding.
On gigabit links one prompt advanced 15 tokens/s, where its owner's link allows 26. A burst of `peak`
begins with four prefixes of up to 1,024 tokens, each on one owner, so this was on the critical path of
the main job. On separate machines 3 ms apart it was 7 tokens/s.

All figures are `13b` with the faults of `peak`, on a Zen 5 virtual machine that was shared with builds.

## Options

| Option | Outcome |
|---|---|
| Independent lanes, each with its own sessions | The first design. A fixed count lost at 25 requests (32 against 52 tokens/s), and no count helps one long prompt, which was in one lane at a time. Removed. |
| Split each round by input rows, with a barrier per stage | Not built. It hides the request and the device work, but not the owner's own: an estimated 21 tokens/s. |
| Consecutive chunks of a prompt in separate passes | Not built. Commits, failures and evictions would each need a rule for the chunk in flight. |
| One pass, divided among lanes that commit together | **Chosen.** A lane waits only for its predecessor's keys and values of the same layer. The sequence changes only at the end of the pass, as before. |

The lane count follows from the rows of each pass, so no setting depends on the load.

## Gains

Tokens/s, one run each, with prompts of 128 tokens:

| Links | Prompts | 1 lane | 2 | 4 | 8 |
|---|---|---|---|---|---|
| Gigabit | 1 | 15.1 | | 22.8 | 24.4 |
| Gigabit | 6 | 43.7 | | 62.6 | 63.6 |
| Loopback | 1 | 47.8 | 58.5 | 59.8 | |
| Loopback | 6 | 105.3 | 117.9 | 118.1 | |

The limit is 6 lanes. Each lane makes the devices read their shards again, so a lane needs enough rows.
Decode on gigabit links:

| Requests (rows per owner) | At least 12 rows a lane | At least 4 |
|---|---|---|
| 25 (8) | 54.2, with 1 lane | 40.3, with 2 |
| 50 (17) | 51.7, with 1 | 47.9, with 4 |
| 96 (32) | 62.5, with 2 | 54.4, with 6 |

The default of 8 lies between these and was not timed at 50 and 96 requests. It keeps one lane at 25
requests, and gives two to a pass of 8 answers and 8 prompt rows. On machines 3 ms apart, 4 was better:
12.1 against 10.0 tokens/s in one run.

That default was wrong for narrow models, whose rounds are mostly fixed cost. A cluster test showed it: on
`tiny`, lanes of 10 rows made every request too small for relays. A lane now also needs 32 KB of input, which
is 64 rows on `small` and changes nothing on `13b`. Prefill on `small`, in tokens/s for one prompt and for six
of 512 tokens, in alternating runs of which the first shared its cores:

| Links | At least 64 rows a lane | At least 8 |
|---|---|---|
| Loopback | 302, 840; 756, 1,317 | 431, 784; 560, 1,117 |
| Gigabit | 189, 514 | 165, 334 |

With 4 lanes on each owner, 27% of the loopback rounds were hedged: idle devices answered at once, and
the rule took the queue at the others for a stall. The delay is now at least 3 times the average round
latency, which gave 3%.

## The burst

A burst of `peak` on gigabit links, with prompts of half their length and answers of 48 tokens. All
runs have the same lengths and new tokens.

| Version | p99 completion, s | Last first token, s | p99 token gap, s |
|---|---|---|---|
| Lanes, awaited prefixes first, 40 prompt rows beside answers | 85.6, 106.5 | 70.7, 95.4 | 2.5, 2.5 |
| The same with 1 lane | 105.8 | 90.2 | 3.1 |
| The same with 128 rows beside answers | 78.8 | 58.2 | 6.7 |
| The same without the priority of awaited prefixes | 101.7 | 90.4 | 2.4 |
| **The first row, with owners chosen by work** | 85.0, 80.3, 84.1 | 73.1, 64.3, 64.8 | 2.4, 2.4, 2.3 |

We first read the second and fourth rows as gains of 20%. Then the first row's repeat took 106.5 s,
with a median of 62 s: one owner finished long after the others. The assigner counted requests, so chance
decided whether two long prefixes met on one owner. It now adds each request's unshared prompt tokens.
That removed the slow case in three runs, and it hides the other effects in this table:

- **40 prompt rows** cut the p99 gap from 6.7 s to 2.4 s. They may cost up to 8% of completion time with
  answers this short.
- **Awaited prefixes first** has no measured gain here. It was built because on slow machines a peer
  waited past its 30 s timeout while the owner ran shorter prompts, and 1,100 to 2,000 of 6,500 tokens were
  computed twice. No run here computed a token twice, with or without it.

Running answers during a 4,000-token prefill, on gigabit links and in its first 30 s, one run each:

| Answers | p99 gap before and during, s | Slowest answer's mean gap, s | Prompt tokens done |
|---|---|---|---|
| 24 | 0.74, 0.92 | 0.46, 0.72 | 312 |
| 6 | 0.56, 0.70 | 0.35, 0.55 | 416 |
| 1 | 0.26, 0.33 | 0.22, 0.17 | 584 |

One later run with 24 answers covered the whole prompt, which took 411 s. The p99 gap went from 0.69 to 1.12 s, the
largest from 0.76 to 1.56 s, and the slowest answer's mean from 0.64 to 0.82 s. Its gaps before the prompt were longer
than usual, with a median of 0.61 s against 0.42; against the 0.46 s above, that mean is 1.8 times.

Not built: an idle owner taking over a prefix that a peer has claimed and not started. Lookups visit the
peers in one order, so a handover could make two owners compute it.
