# The lean owner

## The problem

An owner's CPU time lies on each lane's serial chain ([merged-lanes.md](merged-lanes.md)). After [lean-messages.md](lean-messages.md) it was still as long as in 0f04fac, because
the wavefront had raised a layer's replies from 180 to 290.

The targets were half of 0f04fac's time, and that four slow cores equal one fast core. **Both are missed:** an owner takes 0.96 times 0f04fac's CPU time, or 0.86 times that before these changes, and four slow cores
have 72 to 82% of one core's speed.

## Method

All figures are from a Zen 5 virtual machine that was restricted to AVX2, at load averages of 45 to 190. Other programs shared its caches and at times its cores, so a layer took
twice as long as on a quiet Zen 3. The model is `13b` with 8 layers, at 900 positions, with gigabit links, two excluded liars and timed stalls. Windows last 1.5 to 4 s, and their tokens were
not compared with the reference. Nothing was measured on ARM. *Before* is 2e7454ea, and *after* is d43986f3.

## Result

These are milliseconds of a coordinator's CPU time per layer for 25 answers, in five alternating runs without polling, whose wake-ups they include. The first two runs are medians of three windows.

| Version | Runs | Median |
|---|---|---|
| 0f04fac | 11.0, 10.5, 11.5, 12.0, 10.5 | 11.0 |
| Before | 12.3, 11.7, 13.2, 12.4, 10.5 | 12.3 |
| After | 10.8, 10.1, 10.3, 10.8, none | 10.6 |

In the last run after the changes, a pass took 3.4 s with the owners 7% busy, and etcd's reads took over 100 ms. Other programs had probably taken the cores. In two later
pairs of runs the devices waited for their cores for 4 to 35% of the time, and both versions fell to half their speed or less.
A later experiment gave the same symptoms by raising the nice value of a station's scheduler autogroup on an overloaded host, as a background build from the same terminal could do. On `tiny`, in two pairs of requests each,
a token took this long at nice 10 and at nice 19: 0.07-0.10 and 1.25-1.60 s; 0.22-0.37 and 0.32-0.98 s without UDP and polling; 0.04-0.07 and 0.13-1.05 s with 0.4.0. So the collapse needs neither
reply datagrams nor the polling back-off. Whether they deepen it is within the noise.

One profile of each, in µs per layer, without polls. Profiles of one version differ by 10 to 20%.

| Part | 0f04fac | Before | With the first three changes | Roofline |
|---|---|---|---|---|
| Attention | 2,510 | 2,580 | 1,920 | |
| Decoding, checks, nonlinear steps and sampling | 2,150, without decoding | 3,120 | 2,780 | About 600, by an estimate of 12 instructions for each of 408,000 values |
| The kernel's part of receiving replies | 900 | 1,310 | 550 | 100 for one copy of 730 kB |
| The kernel's part of sending | 300 | 310 | 380 | 270 for bare sockets |
| Ciphers, messages and scheduling | About 3,600, with decoding | 2,550 | 2,480 | 250 for SHA-256 and AES |
| Of the rows above, allocation | | 950 | 600 | |
| The control loop | 700 | 790 | 860 | |
| The code check | | 790 | 540, and 350 of yields | |

Attention did not change, so its row shows the noise. No other function of the engine has more than 5% of the time. The arithmetic takes four times its estimate, and the samples point at cache misses: a layer writes and reads an estimated 6 MB, which
the devices' weights evict from the shared cache within milliseconds. At 6 GB/s those bytes alone take 1 ms.

## Each change

| Change | Gain alone |
|---|---|
| [Reply datagrams](../docs/design/network.md#reply-datagrams) | A layer has 40 outgoing TCP segments in place of 250. The kernel's part of receiving fell by 760 µs. In `message_benchmark`, a cold reply costs the owner 4.7, 6.2 and 6.3 µs against 6.7, 8.5 and 9.2, and a device 0.5 to 0.8 µs more |
| A thread's cache for all of `operator new` | 350 µs. The first version found a block's size with `malloc_usable_size`, whose cache misses took much of the gain |
| The code check yields | No CPU time. It no longer preempts the engine for 3 ms at a time, which was not measured alone |
| No polling beside busy programs | With a busy loop of idle priority on every core, 25 answers ran at 93, 75 and 126 tokens/s against 65, 64 and 69, and one answer at 11.8, 12.1 and 0.8 against 5.8, 4.5 and 4.9. The 0.8 is unexplained. These runs have all changes |
| A group for each thread, and a lone row's short rounds on the loop | On slow cores, the check of a short round fell from 0.59 to 0.76 ms to 0.33 to 0.40, and a lone row's from 0.22 to 0.24 ms to 0.12 to 0.16. This run includes the next two rows |
| A nucleus search on the weights within its range | 9 passes over the vocabulary in place of 33, which had taken 130 to 190 µs per layer of this short model. Not timed alone |
| Prefetched pieces, channels gathered without divisions, replies freed after the next input is sent | Below the noise. They address about 500 µs of the profile |

With relays and 0.6 ms of delay, 25 answers ran at 124 and 128 tokens/s against 108 and 102, and one at 13.2 and 10.9 against 11.8 and 12.1. At 1% loss nearly all replies take TCP, and the
speeds were within each other's range.

## Four slow cores

One coordinator owns 8 answers or one, because 20 cores were available. Tokens/s, in two alternating runs:

| Version | 8 answers: one fast core | Four slow cores | One answer: one fast core | Four slow cores |
|---|---|---|---|---|
| 0f04fac | 57, 57 | 47, 50 | 35, 30 | 16, 18 |
| Before | 81, 95 | 58, 65 | 33, 33 | 20, 15 |
| After | 87, 102 | 71, 73 | 33, 31 | 27, 22 |

The loop still receives and sends everything, at a third of the speed. [io-thread.md](io-thread.md) shows that another thread does not shorten that. Attention was already split among the threads, so
`kMinWorkerBytes` stays. **A lone row's nonlinear steps are not split.** All its checks and nonlinear steps after the last replies take 0.7 of a layer's 5.2 ms on slow cores, so a perfect split would gain 10%.

## What binds

The product's engines and devices were run in virtual time, with modelled costs of a Zen 3. These are means of 10 seeds for 25 answers, whose single seeds vary by 3%:

| Owner | Tokens/s | Owner busy | Devices busy |
|---|---|---|---|
| With the cost of UDP replies | 216 | 59% | 73% |
| 0.8 times that time | 226 | 50% | 75% |
| Half of it | 230 | 32% | 77% |
| Short rounds' checks first, and attention last | 218 | 61% | 75% |

So the devices bind, and halving the owner would now gain 6%. Messages are 2.6 of a device's 11.6 ms: 0.55 for sending 65 replies, much of it in the emulator's bridge, 0.4 for SHA-256, and 0.4 for the Rice code.

## What failed or was not built

| Attempt | Outcome |
|---|---|
| All replies up to 60 kB by UDP | Prompts overflowed the switch's queue every second, and the suspensions then kept the answers on TCP too. Hence the limit of 10 kB |
| Announcing the sequence only after a pause | A test showed that a device that keeps sending into a firewall was silent until 1 MiB was unacknowledged |
| Sleeping once long yields take 5% of the time | Coordinators with one core reached that in a normal run, and stopped polling. The limit is now 25% |
| Huge pages for the heap, by `glibc.malloc.hugetlb` | No difference in the profile |
| Checking gate and up tile by tile | Not built: an estimated gain of under 1%, and values that wait for their use would escape the check |
| A rolling window in place of gate and up's whole result | Not built: an estimated 4% of the owner's time, and only where no digests are needed |
| Two interleaved SHA-256 streams | Not built: an estimated 2% of a device's time on x86-64, for hand-written cryptography and a new format |
