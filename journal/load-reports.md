# Planning each round from the devices' latest reports

## The problem

On 14 boards, gate and up took half of an answer's time, and 20% of that time was a tail behind the last device. A temporary build wrote every step, request and reply of all nodes to one timeline.
It showed one device working without a break while the other seven idled for a third of the time.

A core's speed on these hosts changes by up to 45% for tens of milliseconds. The owners agreed on the speeds once for each pass, so on 40 layers a plan was up to 0.7 s old. From one trace, this is how much
longer the slowest device takes than a perfect division would, by the speeds from which the tiles are planned:

| Speeds | All equal | 0.36 s old | 80 ms old | 16 ms old | The last 8 ms |
|---|---|---|---|---|---|
| Slowest device's time | 1.24 | 1.24 | 1.19 | 1.14 | 1.11 |

So the plan of a pass was no better than no plan. Earlier experiments on 4 to 12 layers had hidden that, because their passes are short.

## The design

Merged owners must ask a device for the same tiles, and have no time to exchange figures in each round. **A device therefore samples its speed once for each merged round, and gives that value to every owner.** Each
owner plans its lane's next round from the replies that it needed anyway, so all plans are equal without another message. It ignores the replies that only some owners may have: those of a streamed round, and those of a device without share tiles.

The same report has the work that the other lane still needs. The gate-and-up round, which waits behind that work, gives such a device fewer tiles. A false report still gains a device nothing, because arrival times correct it as before.

## Each change alone

These are tokens/s for 25 answers at about 800 positions, on 40 layers and 14 boards, with two excluded liars and stalls, on an idle Zen 3. One station switched among the variants every 150 ms for 4 minutes. The rates are
adjusted for the number of stalled devices, and have a standard error of 0.5. The tokens of this run were not compared with the reference.

| Variant | Tokens/s | Gate and up, ms | Kept |
|---|---|---|---|
| One plan for each pass | 40.4 | 7.7 | |
| **The previous round's speeds** | **43.1** | 6.5 | Yes |
| **And the other lane's backlog** | **43.4** | 6.3 | Yes. Its gain in the rate is within the error, here and on Emerald Rapids |
| And tiles in multiples of 32 rows, in place of 64 | 42.8 | 6.4 | No |
| That, and tiles for every device whatever its replies cost | 42.7 | 6.6 | No |
| That, and replies of twice the size | 41.9 | 6.6 | No |
| That, and attention before the other lane's streamed tiles | 42.0 | 6.9 | No |
| That, and steps for held rounds while a device is idle | 41.3 | 6.7 | No: they break merges |
| That, and spare tiles | 41.7 | 6.4 | No |

## Letting finished devices take the others' tiles

A request through the owner comes too late: it needs 1.1 ms from a device's last tile, and the tail is 2 ms. So I let an idle device compute the highest tiles that it was not asked for, and send them unasked. The slow
device's missing tiles are its highest ones, and one spare tile from each other device covers them. I expected 10%.

With one plan for each pass, that gained 2.6 ± 2.2% on Emerald Rapids, where the fresh speeds gained 6.7%. Beside the fresh speeds it gained nothing there, and lost 3% on Zen 3. A device is idle only after it has multiplied the down round's
first blocks, which is too late for gate and up. And the spare shares, 5 to 10% more bytes, then delay the down round's replies. Commit 4a029bb3 has the prototype, and bbcf5539 removes it.

## Why merges were incomplete

I had blamed hedges and owners that are out of step, for 27% of the kernel time in batches of 4 or 5 rows. While 25 answers run, only 6 to 10% of the time is in steps that lack an owner, and under 1% of the products are computed twice.
The small batches are mostly real: beside prompts, and at the end of the job, few answers run. The rest has three causes:

| Cause | Seen as |
|---|---|
| One owner demotes a device that has just woken, because it was late again while it read its backlog of datagrams | Owners asked different devices in 7% of the rounds |
| An owner is preempted for over 10 ms, typically when an answer ends, and then stays several layers behind | That pass takes 0.72 to 0.85 s, in place of 0.57 s |
| An answer moves to another owner, and gets a pass of its own at once | About 0.6 s for all answers, three times in a job. That rule also bounds the gap after a failover, so it stays |

The first is [fixed on the device](first-share.md). For the second, **a device now serves the wavefronts of an owner that lags behind its lane first.** That costs no idle time, and the owner rejoins within a few layers.
On Emerald Rapids with AVX2, one owner was put to sleep for 22 ms every 0.6 s. In 110 s of alternating windows, the rule raised the rate from 38.7 to 40.3 ± 0.4 tokens/s, and the fully merged part of the kernel time from 78% to 92%.
A shorter run gave 42.7 and 43.0 ± 0.5. In that run, holding the others for an owner that is up to 24 rounds behind gained nothing.

## Prompts' tails

A prompt's round spends a fifth of its time behind a stalled device, but that costs little. Twelve lanes keep the devices' queues full, so a device that is not stalled multiplies for 86% of the time, and 3% of the products are computed twice.
These variants alternated every 1.5 s on the same Zen 3, with standard errors of 0.5 to 0.8:

| Variant | Prompt tokens/s, adjusted for stalls and the kernels' rate |
|---|---|
| As before | 53.3 |
| Only silence, and not slowness, makes a device late for prompts | 53.3, with 18% of the rounds hedged in place of 23% |
| Hedges overtake the queued gate-and-up rounds | 52.8 |
| Both | 53.2 |
| Half the weight for a device's backlog | 52.4 |
