# Where the time of a `13b` token goes

[docs/performance.md](../docs/performance.md) has the current figures, and which targets they meet. Every
run below has two liars excluded and stalls on. *Zen 5* is a virtual machine with AVX-512 VNNI that was
shared with builds. *Zen 3* is a quiet one with only AVX2, on which the kernels cap the station near 30
tokens/s and hide most other effects.

## First profiles (Zen 5, `perf record`, without polling)

| Share of the process's samples | Baseline prefill | 25 requests | One request |
|---|---|---|---|
| Coordinator: our code | 33% | 30% | 13% |
| Coordinator: libcrypto | 24% | 15% | 8% |
| Coordinator: kernel | 28% | 40% | 62% |
| of which waking and switching threads | 8% | 23% | 42% |
| Device: matrix kernels | | 65% | 78% |
| Device: libcrypto | | 13% | 4% |

With 25 requests a pass of 8 rows took 545 ms. The owner computed for 256 ms of it. A device needed
107 ms for each of the three owners, streaming 0.74 GB at about 11 GB/s. Nothing was saturated: an
owner waits for its round, and the round waits behind the other owners' rounds.

Our model before measuring predicted 125 tokens/s. It assumed 22 GB/s per core, which one core
reaches alone (12 together get 15), a kernel that overlaps DRAM and compute fully, and 10 ms of owner
CPU per token, where this machine needs 31. We then guessed that total memory bandwidth was the limit,
since 60 GB/s would explain both decode figures. We dropped that guess when 12 cores read 190 GB/s, which was
too early: [the limit](#the-limit) is the bandwidth of the slowest cores.

## Each early change by itself

Single short runs, at load averages of 30 to 80 on Zen 5. Tokens/s as decode with 25 requests / one request /
prefill.

| Change | Machine, links | Without | With | Verdict |
|---|---|---|---|---|
| Multicast requests | Zen 5, gigabit | 23.7 / 8.2 | 51.6 / 6.3 | The main gain. One request is not better. |
| Multicast requests | Zen 5, loopback | 42.5 / 5.6 / 81.5 | 43.4 / 5.5 / 85.2 | Owner CPU in prefill falls from 75% to 49% |
| Relays in place of multicast | Zen 3, gigabit | 27.0 / 5.1 | 28.1 / 4.9 | Equal when compute limits; see [request-fan-out.md](request-fan-out.md) |
| Busy polling | Zen 5, loopback | 43.4 / 5.5 / 85.2 | 47.1 / 6.7 / 87.0 | On when each node has its own core |
| Busy polling | Zen 3, loopback | 25.5 / 4.8 / 36.6 | 31.1 / 6.8 / 44.8 | |
| Two lanes per owner | Zen 5, loopback | 43.4 / 5.5 / 85.2 | 28.2 / 4.9 / 84.8 | Worse: twice the DRAM passes. Off. |
| Two lanes per owner | Zen 5, gigabit | 51.6 / 6.3 | 32.2 / 6.8 | Worse, and half of the rounds are hedged |
| Half rounds | Zen 5, loopback | 45.5 / 5.8 / 88.8 | 43.4 / 5.5 / 85.2 | No gain |
| Half rounds | Zen 3, gigabit | 29.9 / 4.9 | 27.0 / 5.1 | No gain |

**Half rounds** were meant to halve a round's device time, since a parity shard has twice the bytes
of a plain one: we predicted 16 tokens/s for one request instead of 10. They also double the replies
that the owner handles, and in these virtual machines each costs it tens of microseconds. On a board,
device time is larger and a wake-up is cheaper, so they stay on; that is a guess to check on boards.

**Prefill in a burst.** At the baseline, the first answer to start made all waiting prompts drop to 8
rows per pass, and the last first token came after 232 s of a 378 s run. A prompt now yields only to
answers that were running when it arrived. The price is long gaps early in a burst: 128-row passes gave
a p99 gap of 17.9 s on slow separate machines. [pass-pipeline.md](pass-pipeline.md) has the remedy.

## Method

On Zen 5 one binary gave 5.5 to 8.3 tokens/s for one request within minutes, so whole runs cannot resolve a
gain of 5%. For the rest of this entry, a throwaway build wrote a timestamp at each step of a round, and
switched between variants every 50 ms within one run. A pass time is then 40 times the sum of the mean stage
times, without stages over 25 ms. Its standard error is 1 to 4 ms.

One series was wrong and is omitted: a reused station had excluded four liars from two seeds, and its rounds
waited for stalls. The benchmark now refuses such a station.

## One pass, traced

Milliseconds per pass, over loopback:

| Step | 25 requests, 8 rows | One request |
|---|---|---|
| Owner: encrypt and hash the request | 22 | 6 |
| Owner: send it, which on loopback includes the delivery | 18 | 6 |
| Owner: decrypt the replies | 33 | 10 |
| Owner: decode and check them | 25 | 4 |
| Owner: nonlinear operations, and attention over a few positions | 39 | 6 |
| Owner: socket reads, late spares and waiting | 293 | 91 |
| **Pass** | **430** | **123** |
| Mean device, per owner's pass: kernels and packing | 53 | 45 |
| Mean device, per owner's pass: last datagram and reply | 12 | 7 |

No single step is large. In a call-graph profile of an owner, the largest items were socket reads (12.5%), TLS
decryption (11%), waiting and waking (9%), the multicast send (7%), SHA-256 (4%) and the Hadamard rotation
(3.6%). An owner that sleeps between messages uses 56% of its core, and gives the same 61 tokens/s.

## Each later change by itself

Milliseconds per pass. [pass-pipeline.md](pass-pipeline.md) has the changes that affect prefill.

| Change | Load | Without | With | Verdict |
|---|---|---|---|---|
| A device serves both halves of a round together, in order of arrival | 25 requests | 364 | 359 | |
| Short rounds overtake, for 1 or 8 times a long round's length | 25 requests | 359 | 354, 344 | 8: a gain of 5% with the above |
| Halves only for the two large matrices, instead of all four | 25 requests | 399 | 388 | Chosen |
| | One request | 109 | 108 | |
| Those halves, instead of none | 25 requests | 385 | 388 | |
| | One request | 111 | 108 | |
| Halves for the large matrices, instead of none, on gigabit links | 25 requests | 452 | 424 | The reason to keep them |
| An idle device prefetches 1, 2 or 4 MB of its next shard | One request | 124 | 123, 121, 126 | 2 MB |
| | 25 requests | 391 | 398, 396, 400 | No gain |

**Prefetching** was to hide 40% of a device's time behind the owner's. It shortens the mean kernel call by 10%
at 2 MB and 14% at 4 MB, and the pass by 2% at best. Here an idle core's prefetch competes for memory
bandwidth with the cores that the round still waits for. A board has its own memory, so it stays on; that is
a guess to check on boards.

## Owners in lockstep

Devices merge queued rounds for one matrix, but only 0.2 to 0.5% of their kernel calls are merged, because
owners are rarely at the same matrix. Aligned owners would turn three passes over the shards into one, and we
had estimated 70 tokens/s against 51. Before designing a protocol we measured its upper bound: a barrier in
shared memory, which costs nothing, and devices that wait up to 0.3 ms for the other owners' requests.

| Variant, loopback, one run each | Calls that merge three owners | Tokens/s |
|---|---|---|
| Independent owners | 0% | 60.6, 61.1 |
| A barrier at every stage | 98% | 57.9 |
| The same with two lanes, so that owners and devices work at once | 86% | 45.8 |
| Two lanes, a barrier only at the start of a pass, and a wait of 0.8 ms | 6% | 37.9 |

It loses. With one lane the devices idle while the owners compute, and every stage waits for the slowest
owner. Two lanes double the rounds, and with them the stalls and each reply's fixed cost. Not built.

## The limit

The target of 60% of the compute roofline is missed, and so is 80% of the instruction's peak at 8 rows.
Memory bandwidth stops both.

- One core alone reads 15 GB/s. With 14 reading, five kept 13 to 14 GB/s and nine got 8 to 9, probably because
  they share a die. In a run, the median time for the same half shard ranged from 0.20 to 0.46 ms by device.
- At 8 rows, a 4-bit shard yields 16 multiply-accumulates per byte and an 8-bit parity shard 8. At 12.5 GB/s that
  is 200 and 100 GMAC/s, which is what the kernels reach, against a peak of 290 to 380.
- A device reads about 0.73 GB for each owner's pass. At 8.5 GB/s, three passes take 258 ms, so the slow
  devices alone stop the station at 97 tokens/s, before their network work of about 60 ms.
- An owner needs 22 to 28 ms of CPU per token, so three stop at 107 to 135 tokens/s even if they never wait.

Larger batches per pass would lift the first three, but 25 requests on three owners have only 8 rows each, and
merging them lost. Fewer owners make the fourth worse. With prompts, which do fill passes, the station computes 93
to 118 tokens/s.

On gigabit links, one owner with three lanes uses 90% of its link. Three owners with 8 rows each use about 70%:
a second lane would overlap the rest, but it costs more in memory passes than it gains.

Two targets are met in only one run of three. Decode on gigabit links is at 64 to 68% of the links, for the reason
above. One request is at 1.85 to 2.3 times the peer: the slow devices need 94 ms to read their shards, in a pass of 110 to
150 ms. No setting of half rounds, spares or prefetching gained more than 3%.

## `small`

Per-round cost dominates: 44% of an owner's samples are in the kernel, half of them waking threads, and 29% in
our code. The traced `13b` request shows the floor. A stage whose shard is already in the CPU's cache takes about
0.25 ms, of which the kernel is 0.05 ms; the owner needs 34 µs to seal a request, 34 µs to send it and 7 to 11 µs
for each reply. Busy polling removes the wake-ups ([transport.md](transport.md)), and `small` has no half rounds.

## The capped links

`tbf` has a bucket of 128 KB, which refills while a link is idle. A burst of that size therefore passes at once,
where a real link needs 1 ms. Sustained rates are exact, but small rounds are faster than on a switch, most of
all for a single request. The peer's links have the same bucket.
