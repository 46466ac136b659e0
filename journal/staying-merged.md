# Why merged lanes did not gain, and how they stay merged

## The problem

With all parts of [merged-lanes.md](merged-lanes.md) built, 25 answers were 1.16 times as fast as in 0f04fac, where the throw-away model had predicted 1.41. Merging alone
was no better than one lane for each owner. Windows on real processes differed by 10 to 25%, which hid every effect of a few percent.

## First, the model with the product's costs

The model's own simulator was run again, and its assumptions were replaced one by one. These are milliseconds per layer for 25 answers, with stalls, as means of 3 or 4 runs.

| Assumption | 0f04fac's design | The new design |
|---|---|---|
| As first modelled: devices at 160 GMAC/s, replies by UDP | 15.6 | 10.7 |
| Replies by TCP, and the wavefront only into the down matrix | | 11.3 |
| Devices at the 105 GMAC/s and 8 GB/s that a Zen 3 core reaches beside 13 others | 17.0 | 12.5 |
| The product's frame sizes and roles | | 12.7 |
| An owner that needs 9.5 ms for each layer | | 13.7 |
| Measured, 0f04fac and eecc5fa | 17.7 | 15.3 |

So the hardware and the owner explained most of the difference, and about 1 ms was left. From 13.1 ms, with an owner of 8.1 ms, the model gave 12.7 for an owner of 5.2 or 3.0 ms, 11.9 for devices at 160 GMAC/s or with
half their message costs, and 12.2 without stalls. No other of its 30 settings gained more than 2%, and one or three lanes lost 19%. **Below about 8 ms for the owner, the devices bind.**

## Then, the product in virtual time

A temporary program ran the product's three engines and 14 devices on one thread, with a 12-layer `13b` and the real arithmetic. Each node had its own clock, which advanced by modelled costs: 9 µs for a
reply, 40 µs for a multicast, 5 to 6.5 ns for a checked value, and products at 125 GMAC/s or 8 GB/s. Links were gigabit queues, device speeds drifted by 10%, and each device stalled 0.8 times a second, at most four at once.
It is deterministic, and needs no quiet machine. It gave 131, 128 and 105 tokens/s for everything, no merging and no wavefront, where real processes gave 120, 131 and 105.

It also gave 2.7 owners for each merged pass, **without any noise**. I had blamed that figure on the host. There were three causes, all in the rule by which an owner waits for its peers at the start of a pass:

1. It trusted each peer's prediction of its pass's end, which a stall outdates.
2. The long wait that forms a merge emptied the budget, so the next pass waited for nobody.
3. It compared its own last pass time with the one that a peer had announced a pass earlier. A merged pass is so much shorter than an unmerged one that the owners then seemed incompatible, and the two kinds alternated.

One rule removes all three: an owner always waits 8% of a pass for the peers of its last pass. The devices have kept those in step, which is a fact and no prediction.

| Tokens/s, 3 or 4 seeds | Before | After |
|---|---|---|
| Causes 1 and 2, with the owner as measured | 130 | 144 |
| Cause 3, with a leaner owner | 133 to 152, depending on unrelated settings | 155 to 157 |

Waiting also for a peer whose prediction is overdue made a paused owner cost the others in two passes, and was dropped.

## Each part alone and together

These are tokens/s in virtual time, as means of three seeds, after the fix. The owner needs about 10 ms for each layer, or 6.7 when it is lean.

| Parts | The owner of 0f04fac | The lean owner |
|---|---|---|
| Neither | 111 | 121 (+9%) |
| Two merged lanes | 111 (+0%) | 123 (+11%) |
| The wavefront | 132 (+19%) | 138 (+24%) |
| Both | 146 (+31%) | 156 (+40%) |

## What gained nothing

Each of these was within 2% of the default, in virtual time: planning without the common base plan; tiles for every device; equal speeds for all devices; no correction from arrival times; smaller input frames, and other sizes of the down round's frames;
the down round at a higher or lower priority; no pacing; replies of 3,000 values; and steps of half the length. Wavefronts that share a device by deadline lost 5%, so they still run one after the other. Three lanes lost 17%.

With owners that each pause for 3 to 30 ms twice a second, merging still gave 143 against 137. Holding for owners that are up to 16 rounds behind, for half of the time, or for 20 ms gave 143 to 147, which is within the seeds' spread.

## On real processes

These are medians of four windows of 1.5 s, on an otherwise idle Zen 3 whose devices reached only 67 to 75 GMAC/s. The model has 12 layers and 900 positions, and the tokens were not compared with the reference.

| Tokens/s for 25 answers | One fast core for each owner | Four slow cores |
|---|---|---|
| Everything, with replies of 1,500 values | 112 | 89 |
| Replies of 3,000 values, now the default | 114 | 92 |
| Without merging | 118 | |
| Without the wavefront | 105 | |
| Without both | 109 | |

**The gains of virtual time did not appear there.** The passes stayed merged, but the slowest device finished gate and up after 6.0 ms, and the median one after 3.7. It computed 37% longer than the median device, where the
simulation had assumed a spread of 10%. With slow cores the owners did not merge at all. Longer replies are kept because they save the owner 5% of its time at the same speed.

A busy owner's pings wait for its own work. On slow cores their shortest round trip averaged 0.47 ms against 0.22 ms in idle time, and at times passed the 0.75 ms from which a network counts as slow, which ends merging.
Only an idle window now raises that figure. On a second, faster host, with three to seven windows:

| Tokens/s for 25 answers | One fast core for each owner | Four slow cores |
|---|---|---|
| Any window sets the round trip | | 94, with 2.6 owners for each merge |
| Only an idle one raises it | 131 | 98, with 3.0 |
| The same without merging | 135 | 108 |
| Equal speeds; no correction from arrival times; no prefetch | 127; 141; 133 | |

**On real processes, two merged lanes still do not beat one lane for each owner,** and on slow cores they lose, where twice the rounds load the owner's loop. A device's tile took 122, 133 and 190 µs at its 10th, 50th and 90th
percentile on half of the devices, and the slowest device of a round was the same as in the round before in 46% of the rounds. The host's speeds change faster than a plan for a whole pass can follow.

## The whole model

[figures-of-0.5.0](figures-of-0.5.0.md#version-050) has three alternating runs of 73741fa6 against 0f04fac, with 40 layers and every token checked. The three pairs give 1.20, 1.36 and 1.19 times the rate for 25 answers, 1.25, 1.10 and 1.03
times for one, and 0.89, 0.88 and 0.96 times the p99 of a quarter-length burst. **The targets are missed, and the burst is no better than at eecc5fa.** One burst had a token gap of 10.2 s, which is about a round's attempt timeout. Its logs were not kept; [the probable cause](bugs/takeover-waits-for-prompts.md) was another.

## What binds

In virtual time, the devices do. Those that are not stalled are busy for about 85% of the time, and multiply for three quarters of that. A third of the tiles come from parity shards, whose 8-bit values a core reads no faster
than it multiplies 12 rows. The owners are busy for 54%, and their links for 57%. With devices and owners that cost almost nothing, the links reached 88%, at 241 tokens/s.
