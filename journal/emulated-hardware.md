# Emulating a switch and slow cores

The capped links were `tbf` queues with a 128 KB bucket, on the nodes' own cores. An average request had 66 KB, so it
crossed the link in no time. A 32 KB bucket had halved the throughput, also at 10 Gbit/s, so it measured the emulation.

## The switch

A probe sent one multicast request to 12 namespaces, which answered by TCP. The machine was a shared Zen 5 virtual
machine at a load of 50 to 70, with the probe at the highest priority. Cells are medians of 1 s of rounds, in µs.

| Links | 66 KB request | With 12 replies of 24 KB | 1 MB request | One 4 KB `send` |
|---|---|---|---|---|
| Transmission time at 1 Gbit/s | 543 | 2,952 | 8,228 | |
| `tbf`, 128 KB, on the nodes' cores | 174 | 2,427 | 7,658 | 18 |
| The same, 16 KB | 2,194 | 4,529 | 30,954 | 18 |
| RPS and `ifb` on four other cores, 128 KB | 126 | 2,418 | 7,472 | 6.5 |
| The same, 32 KB | 1,728 | 4,039 | 25,658 | 6.3 |
| The same, 8 KB | 2,518 | 5,273 | 37,775 | 11 |
| With GRO between the two queues, 32 KB | 805 | 3,092 | 14,741 | 5.2 |
| The same, 16 KB, best of four settings | 1,001 | 3,404 | 11,494 | 5.3 |
| **A polling switch in user space, four cores** | **638** | **3,125** | **8,529** | 6.5 |
| The same, two cores | 685 | 3,175 | 8,503 | 6.3 |

The guess that other cores would allow a small bucket was wrong. Below 64 KB, `tbf` cuts a segmented packet into single
frames, and 12 copies of each, with a timer per frame, take three times their transmission time. So no bucket under the
size of a request sustains the rate.

The user-space switch keeps packets of up to 8 frames, and delivers each when its last frame would arrive. It needs no
bucket and no timer, and it can lose single frames. It counts 24 bytes of Ethernet framing per frame, which the first row
omits. Its costs: a round of 500-byte messages takes 216 µs instead of 154, and a sender feels no back-pressure from its
own link.

Commit 3606959 decoded 25 requests of the 4-bit `13b` at 30, 28 and 28 tokens/s on the old links, and at 30, 30 and 27 on
the new ones, in alternating windows of 4.5 s on Zen 3. Its devices are the limit there, so the links changed nothing
measurable. That comparison was not made on Zen 5.

## Slow cores

| Option | Outcome |
|---|---|
| A cgroup CPU quota | Not built. Its least quota is 1 ms, which is longer than most of an owner's tasks, so they would run at full speed |
| `SCHED_DEADLINE` for each thread | Not built. A thread that sleeps often starts each task with a full budget |
| A real-time thread per core that sleeps 50 µs | With the sleep limited to half of the time, other threads got 22%: a preemption takes about 30 µs in this virtual machine |
| **The same with 70 µs, calibrated at the start** | Other threads get 33%. SHA-256 falls from 1,190 to 374 and 388 MB/s |

The scheduler sees no throttled core as idle. Three polling workers got only 15 to 21% of a core each, so the profile pins
each compute thread to a core.

## Predicting a station's speed

`scripts/benchmark board` has four limits. Their minimum assumes full overlap, and the sum of their times none. The root of
the sum of squares lies between, and was chosen before the comparison below. Rates are those of one core.

| Machine | Compute, memory, reply and request limits | Predicted tokens/s | Measured |
|---|---|---|---|
| Zen 3, 14 cores busy | 63, 62, 95, 116 | 38 | 36 to 41, from 8 of the 40 layers and without stalls |
| Zen 5, one core busy | 198, 209, 95, 116 | 65 | 45 to 50, with stalls, and beside builds on the other 12 cores |
