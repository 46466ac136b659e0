# Streamed rounds

At 3606959 an owner's request, the devices' work, the replies and the owner's arithmetic ran in sequence, on one
thread. The links were busy for about half of the time, and carried a spare share and 1.35 redundant bits per value.

## The design

- The engine's loop schedules, and tasks do the arithmetic, each on one group of rows.
- A round is up to 16 tiles, each decoded from any k devices. This replaces half rounds and the spare share.
- Inputs and replies are Rice-coded ([entropy-coding.md](entropy-coding.md)) and streamed by row.
- Answers and prompts have separate passes that run at the same time.

3606959 is the last commit with half rounds, spare shares, merged rounds, the shard prefetcher and their tuning keys.

## Method

`13b` on a shared 32-core Zen 5 virtual machine, one core per node, gigabit links, two excluded liars. Compilers ran on
the other cores, and identical runs gave 43 to 56 tokens/s within ten minutes, so whole runs could not compare two
settings. Temporary code therefore drew every setting at random each 70 ms, and logged each round's events on all nodes.
A regression over some 800 windows gives each setting's effect on a layer's time to about 0.05 ms. "Bucket links" are
the `tc` links with a 128 KB bucket, and "exact links" those of the emulated switch.

## Each change by itself

Tokens/s. Rows without an alternating comparison are single runs on that noisy machine.

| Change | Measure | Before | After |
|---|---|---|---|
| 5-bit inputs, Rice code, no spare share | MB of replies, and of requests, per token | 4.79, 1.31 | 3.60, 0.87 |
| That with tiles and tasks | 25 answers, exact links | 39 | 52 to 56 |
| | 25 answers, bucket links | 55 | 51 to 55, and 61 to 70 without stalls |
| | One answer, exact links | 6.6 | 7.3 |
| Fewer devices per round (8 to 9, not 12) | ms per layer, 25 answers | 12.0 | 11.8 |
| Frames of incomplete rows after 0.25 ms of link time, not 0.8 | The same | 14.27 | 14.04 |
| Pacing and those frames, against one frame at the end | ms per layer, one answer | 4.41 | 4.23 |
| A prompt pass beside the answers | 25 answers and prompts, in all | 52 | 70 |
| Receipts, a link schedule, and hedging all rounds at once | Prompts only, with stalls | 62 to 67 | 72 to 80 |

Most of the gain for answers comes from fewer bytes. I expected streaming to give 1.25 times; it gives a few percent.

## Against 3606959

Three alternating pairs on exact links, on otherwise idle machines, with two liars and stalls: 3606959 at 4 bits, and
69aa335 at 5 bits. Every answer equals the reference. The burst has 48-token answers and prompts of 12% of their length;
on Zen 3, 24 tokens and 6%.

| Measure | Machine | 3606959 | Now | Target | Met |
|---|---|---|---|---|---|
| Burst, p99 completion, s | Zen 5 | 62.9, 56.3, 61.9 | 47.3, 46.4, 50.0 | Half | No: 0.75 to 0.82 |
| | Zen 3 | 60.8, 50.1, 52.7 | 42.3, 42.0, 44.8 | | |
| Burst, p99 over p50 | Zen 5 | 1.12, 1.08, 1.11 | 1.06, 1.04, 1.06 | 1.1 over the mean | In a burst; the full `peak` has 1.28 |
| 25 answers, tokens/s | Zen 5 | 37.7, 39.2, 37.5 | 48.6, 45.5, 46.7 | 80% of 98 | No: 48% |
| | Zen 3 | 29.5, 31.4, 31.0 | 36.1, 35.3, 36.5 | | |
| One answer, tokens/s | Zen 5 | 7.4, 7.4, 7.1 | 7.4, 6.7, 7.3 | No slower | No: 0.91 to 1.03 |
| | Zen 3 | 5.5, 6.0, 5.5 | 5.3, 5.8, 5.0 | | |
| 1,000-token prompt, tokens/s | Zen 5 | 23.9, 24.1, 24.0 | 73.2, 70.9, 72.8 | 2.5 times | Yes: 3.0 |

3606959 has not run the full `peak` on exact links; its 391 and 428 s are from bucket links, which give it 55 tokens/s in place of 39.

One answer's layer takes 3.3 ms: 1.45 for the slowest device's reads from DRAM, 0.9 for the requests to reach the
devices, 0.55 for the last replies and 0.4 for the owner. More devices share the reads now, but a plain shard has a quarter more bytes.

Two things became slower:

| Case | 3606959 | Now | Likely cause, not confirmed |
|---|---|---|---|
| `small` on loopback: 25 answers; prompts | 561; 1,649 | 464; 916 | Each row is coded, parsed and checked by itself, and a row of `small` has only 64 to 384 values per share |
| 25 answers on the same 16 separate machines | 12.5 | 11.2 | Unknown |

On separate machines each packet is expensive, and streaming first gave 19 to 24 ms per round, against 14.8 with one frame
in each direction. An owner therefore stops streaming while even its earliest replies take 2 ms. A spare share did not help
there (15.2 and 16.1 ms), nor did a tolerance of 20 ms (15.2).

## Where a layer's time goes

25 answers, so 8.3 rows per owner, exact links, no stalls. Milliseconds from the moment that the last input row is ready.

| Round | Replies' link time | Input on all devices | First reply | Last reply | Last row checked | Next input ready |
|---|---|---|---|---|---|---|
| QKV | 0.86 | 0.43 | 0.68 | 1.67 | 2.01 | 2.40 |
| Attention output | 0.60 | 0.36 | 0.64 | 1.34 | 1.59 | 1.60 |
| Gate and up | 3.91 | 0.40 | 0.62 | 4.90 | 5.45 | 5.46 |
| Down | 0.69 | 0.61 | 1.00 | 1.84 | 2.29 | 2.30 |
| Sum | 6.06 | | | | | 11.76 |

A layer takes about 3.3 ms plus 0.92 ms per row, of which the link needs 0.73. Each round has about 1.4 ms in which its
link is idle: the owner's work on the last rows, their transfer, and the devices' first tiles. Three of the four rounds
are shorter than that, and no row can finish before the slowest device has read its whole part of the shard.

Finer frames would shorten that tail, but a frame costs the owner 15 to 20 µs and the last row needs k of them. Every
frame size from 0.1 to 0.5 ms gave the same result within 2%, and one frame per row lost 10%. The owner's core is 55% busy:

| Work | Share of the core, % |
|---|---|
| Receiving: system calls, TLS, parsing | 21 |
| Decoding and the Freivalds check | 9 |
| Nonlinear steps, and attention on a short context | 9 |
| Coding, sealing and sending inputs | 10 |
| etcd and the request log | 5 |

## What failed

| Idea | Result |
|---|---|
| Two lanes of 4 rows per owner | 48 to 50 tokens/s against 53, without stalls. Six reads of the shards per layer saturate the devices. It would also double the stalls |
| Lanes in step across the owners, merged on the devices | Not built. From the costs above, two lanes need about 10 ms per layer before stalls, and three at least 9.4: the owner's CPU, the link and the devices would each be busy for 6 to 7.5 ms, with three barriers between them. Requests, and so stalls, would double or triple |
| Prefetching 1, 3 or 8 MB of the next round's tiles | The kernels of the short rounds take a third less time, and the layer 0 to 5% more |
| mimalloc or jemalloc | 55.3 against 54.3 tokens/s, within the noise |
| Short rounds strictly before long ones on a device | No effect |
| Sending only a product's high bits on the critical path | Not built: decoding from a parity share needs every share exactly |

### The next design to try

The first rows of the gate-and-up round are ready 1.6 ms before the last. An idle device could multiply those rows of the
three short rounds at once, and the last rows afterwards, from its cache, within the same round and tile plan. Only the
gate-and-up round would wait for all rows, so the stalls and half of the DRAM reads would not grow. The short rounds take
1.45 ms plus 0.58 per row, so a split of five and three rows could save up to 3 ms per layer, before contention. It needs a
lane with several open rounds, and replies before a round's input is complete.

## Stalls

The stall rate follows the request rate. At 55 tokens/s about 2 of the 12 honest devices are stalled at any time, and
with 5 stalled no round can finish. By Erlang's loss formula that is 7% of the time with 9.5 devices per round at
70 tokens/s, and 4% with 8. This is why one more device has a cost in the tile planner.

The first lag tolerance grew whenever a device answered within twice the tolerance of its timeout. Under prompts, busy
devices are silent for 15 ms, so it grew until the ends of real stalls fed it, and settled at 57 ms. Receipts separate
busy from stalled, and it now stays at 4 to 12 ms under prompts and 1.4 ms under answers.

Devices first paced their replies by their own view of the link. With different devices in different rounds the views
disagreed, the switch queued 7 ms and dropped packets. The owner now tells each round when the link will be free.

A review found three faults before release. The last layer's rounds of one prompt superseded another prompt's rows, for a
10 s stall. Cache evidence used a worker's decoder on the loop. A device that always answered just late could extend its
own deadlines without bound. Each has a test.
