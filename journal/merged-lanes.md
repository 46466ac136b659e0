# Merged lanes, the wavefront, and prompt rows that ride

## The problem

At 0f04fac, 25 answers decoded at 35 to 40 tokens/s on links that allow 98. Three earlier changes had each gained a few percent
([lean-rounds.md](lean-rounds.md)). A throw-away model of the rounds explained that: the serial chain of a round and the owner's CPU hide each
other. These are its milliseconds per layer for 25 answers at 960 positions, with links and timers slowed 2.5 times to match a slow host:

| Design | Quiet host | Noisier host |
|---|---|---|
| As 0f04fac | 10.97 | 12.2 |
| Two merged lanes and the wavefront | 10.49 | 12.4 |
| A lean owner | 10.04 | 11.5 |
| A lean owner with the wavefront; with two merged lanes | | 10.3; 10.7 |
| All three | 7.76 | 8.7 |
| All three, with 11 further rows for prompts | 10.07 | |

The model passed its plans through shared memory, and had no late owner. This page is about the product. The lean owner's parts are in
[lean-messages.md](lean-messages.md) and [narrow-attention.md](narrow-attention.md).

## The design

**Devices merge, and owners only arrange it.** A merged round as one object, with a leader, would need a membership protocol and a
second path for an owner that drops out. Each owner keeps its own rounds instead, with its own checks, hedges and evidence. A device multiplies the rounds that need the same
weights next in one step. Everything else only makes that likely: passes start together, tile plans are equal, and a device holds a round briefly. If any of
it fails, the rounds run one by one, as before. Nodes of 0.4.0 ignore the new fields.

**Two token buckets bound what an owner can cost the others.** A fixed hold is not enough, because an owner that is 2 ms late in every round would
double the others' layer time. The devices report how long they held a round, and the owner charges the median.

**The wavefront is a speculation on top of the ordinary path.** The owner withholds the down round's last block until gate and up have passed their check. A lie
and a value above 127 then have one remedy: compute the input from the checked result, and start the down round again. Inputs stay int8 rows
with one scale, so keys, checks and evidence did not change. The model had repeated the pass instead.

**Prompts ride up to a target time for the pass.** That one rule replaced bursts, yielding, pausing, their excess time and the peers' prompt age. Prompts that peers help with, or that
need fetch rounds, keep a pass of their own: a paused peer would otherwise stall the answers for a second. Riding later [lost to bulk passes](prompts-beside-answers.md), and was removed.

## Measurements

The host is an otherwise idle Zen 3 virtual machine with gigabit links, two excluded liars and stalls. The model has the shape of `13b`, with 12 or 20 layers, at 900 positions. A temporary build
switched its constants between windows of 1.2 to 2 s. **The windows of one setting differ by 10 to 25%, and their tokens were not compared with the reference.** The columns are different hosts, so compare within one.

| Tokens/s for 25 answers, medians | A: be3dc5f, 8-bit cache, 12 layers, 6 windows | B: with reported speeds and the narrow cache, 6 windows | C: as B, 20 layers, 3 windows |
|---|---|---|---|
| 0f04fac, in alternating runs | 102 | 113 | |
| Everything | 111 | 126 | 86 |
| Without merging: one lane for each owner | 120 | 131 | 82 |
| Without the wavefront | 107 | 115 | |
| One merged lane | 97 | 111 | |
| Three; four merged lanes | | | 68; 63 |
| Wavefronts share a device, by deadline | as "Everything" | 130 | 86 |
| Equal speeds for all devices | 115 | 128 | |
| Every device gets tiles | 116 | 131 | |
| Replies of 700; 3,000 values | 118; 117 | 126; 128 | |
| Replies 0.8 ms ahead of the pacing; no pacing | 112 | 123 | ; 83 |
| Groups of 10,000; 5,000 values | 117 | 127 | ; 70 |
| Each input row in a frame of its own | | | 84 |
| A fixed hold of 10; 1.5 ms | 108 | | 85; 85 |

| Tokens/s for one answer | A | B |
|---|---|---|
| 0f04fac | 15.0 | 15.7 |
| Everything | 17.3 | 17.6 |
| Without the wavefront | 15.6 | |
| Replies of 700 values, now the default for one row | 17.2 | 19.0 |
| Every device gets tiles; the estimates of a device's rates are now halved, to that effect | 16.5 | 18.6 |

So the wavefront gains 4 to 10%, and **merging by itself has not yet beaten one lane for each owner** by more than the noise. I had expected 16% from it. [staying-merged.md](staying-merged.md) has the cause, and later figures.

## What the traces showed

1. **The two lanes ran in the same phase.** With deadlines, two gate-and-up rounds share a device and end together, so the devices idled for 3.7 ms of each
   layer while both lanes attended. Running wavefronts one after the other puts the lanes in opposite phases. It gained nothing measurable, because of the next points.
2. **Pacing hid the devices' speeds.** A device with few tiles spreads them over the whole reply time, so its cost never fell again, and slow parity
   devices got all 16 tiles. Devices now report their speed. The slowest device's computing time in gate and up went from about 1.55 times the median on a busy host to 1.1 to 1.3 on C.
3. **One owner's demotion of a device changed its whole plan,** so most steps lost their merge. Owners now plan for all ready devices, and replace only the tiles of those that they avoid.
4. **One of the 12 devices was nearly always unused.** A merged request goes to devices without tiles too, and superseded the round with which a stalled device would have
   shown that it was awake. It then stayed unused for the whole probe period of 1 s. Such a device now sends a keep-alive. The tables above precede this fix.

## The whole model

These are three alternating runs of eecc5fa against 0f04fac on Zen 3, with 40 layers and every token checked.

| Measure | eecc5fa | 0f04fac |
|---|---|---|
| 25 answers at 900 positions, tokens/s | 35.2, 41.0, 40.7 | 31.4, 35.2, 36.1 |
| One answer, tokens/s | 6.1, 6.6, 6.6 | 5.5, 5.9, 5.7 |
| One prompt of 1,000 tokens, tokens/s | 49, 56, 55 | 48, 53, 53 |
| Quarter-length burst: p99, s | 99, 91, 88 | 105, 114, 99 |
| Its largest token gap, s | 1.9, 2.0, 2.0 | 2.3, 2.3, 2.2 |

By their medians, 25 answers are 1.16 times as
fast, one answer 1.16 times, and a prompt 1.03 times. A quarter-length burst has 0.87 times the p99. **The targets of 1.4, 1.25 and 0.7 are missed.** The gain of riding alone was not measured.

Two figures of those runs are unexplained. Gate and up take 5.6 to 7.1 ms from their first reply to their last, which is longer than in the windows above, although a device computes
them in about 1.8 ms. And 22 to 28% of a prompt's rounds are hedged, in both versions.

## What binds

No single resource does. On C, a device multiplies for 45% of the time, at 90 to 110 GMAC/s, and is busy for 65%. An owner is busy for 62%, and its link for about half. Two lanes cannot
fill three such resources, because each lane's chain is as long as the layer. These are median microseconds from the last owner's last input, in C's best run:

| Round | Skew of the owners before | Input on the devices | Median device's computing time | Last device done | Last owner done |
|---|---|---|---|---|---|
| QKV | 162 | 452 | 368 | 1,056 | 1,872 |
| Attention output, after about 1,300 of attention | 493 | 302 | 287 | 776 | 1,317 |
| Gate and up | 177 | 372 | 1,593 | 3,370 | 4,976 |
| Down | 557 | 530 | 922, partly before | 1,417 | 1,889 |

The three owners' inputs share each device's incoming link, which is 0.35 ms of every round, and the skew and the last owner add about as much. Those are the costs of merging. A third lane loses,
because a core of this host reads only 6 to 10 GB/s while 12 do, and 8 rows do not hide that. The owner's 8.8 ms per layer are about 2.4 of decoding, checks and nonlinear steps,
2.1 of attention, and 4.3 of messages and everything else.
