# The time before a round's first share, and the cost of messages

## The problem

[where-the-time-goes.md](where-the-time-goes.md) left two questions. About 0.9 ms pass between an owner's last input and a round's first share, whatever the round's size. And messages
seemed to take 16% of a device's time and 28% of an owner's.

All figures are from a shared Emerald Rapids virtual machine restricted to AVX2: 14 boards, the emulated gigabit switch, two excluded liars, timed stalls, and the 5-bit `13b` with 4 layers
unless 40 are stated. Nothing was measured on Zen 3 or ARM.

## Method

A temporary build wrote timestamps of requests, packets, steps and replies to shared memory, and took each packet's arrival time from `SO_TIMESTAMPNS`. It also read its settings from shared memory, and a
driver drew all of them at random for each window of one running station: 75 ms on 4 layers, and 0.45 to 0.9 s on 40. A robust regression of a layer's time on the settings and on the stalled time
gives each effect with its standard error. Whole runs vary by more than any of these effects.

## One round

These are mean (median) microseconds along the path of each round's first share, at 3375547b, for 25 answers in 6 s of a burst. Each column has about 1,940 rounds.

| Step | Q, K and V | Output | Gate and up | Down |
|---|---|---|---|---|
| The owner encodes and encrypts its last input | 21 (19) | 23 (20) | 19 (18) | 17 (12) |
| `sendto`, links and switch | 335 (341) | 246 (243) | 300 (319) | 245 (189) |
| It waits in the device's socket, mostly for a step to end | 48 (34) | 47 (28) | 37 (16) | 75 (72) |
| The device authenticates and decodes it | 10 (10) | 10 (9) | 10 (9) | 10 (9) |
| The round is held for other owners' rows | 204 (27) | 392 (114) | 183 (25) | 261 (25) |
| Steps of other rounds | 1 (0) | 2 (0) | 332 (76) | 49 (0) |
| Its own steps, until they fill a reply | 502 (458) | 392 (391) | 668 (464) | 426 (372) |
| Pacing, and other messages | 38 (35) | 48 (40) | 147 (82) | 35 (33) |
| The device encodes and encrypts the reply | 6 (5) | 6 (5) | 6 (5) | 6 (5) |
| `sendto`, links and switch | 93 (95) | 95 (91) | 123 (112) | 104 (98) |
| It waits in the owner's socket | 107 (5) | 73 (7) | 108 (5) | 96 (6) |
| The owner decrypts it | 3 (2) | 3 (3) | 3 (2) | 3 (2) |
| All | 1,370 (1,108) | 1,338 (1,116) | 1,935 (1,395) | 1,327 (1,052) |

**There is no hidden delay.** The code of the messages takes 40 µs. Two thirds of the rest are products and link time: three owners' inputs of about 15 kB each share a device's port, and a reply has at least
about 3,000 values, which in the three short rounds is all or most of the device's work. So the phase looks constant because its inputs and its first reply have nearly constant sizes.

## What messages cost

| Share of a device's time | Answers, at 3375547b | Answers, with tags | Prompts, with tags |
|---|---|---|---|
| Steps | 50% | | 65% |
| Stalled | 16% | 14% | 19% |
| Idle | 19% | 21% | 5% |
| `recvmmsg` | 1.1% | 1.1% | 1.6% |
| Authenticating, decrypting and parsing | 2.9% | 1.8% | 2.4% |
| The Rice code and the rounds' records, in and out | 2.6% | 2.7% | 2.6% |
| Sending; about a quarter is the emulator's bridge | 3.0% | 3.3% | 3.1% |
| The loop between two steps | 0.7% | 0.7% | 0.8% |

These include the trace's own cost. Messages thus take 7 to 8% without the Rice code. In a profile of an owner, the socket calls took 3%, the ciphers 2%, and allocation and copies 2%, while
over 40% was polling. The checksums of partly received frames, which are new since 0813c3b3, take 0.02% on both kinds of node.

## Tags in place of SHA-256

SHA-256 of the requests was the one large item, 2.2% of a device's time. For 11,648 bytes, libgcrypt 1.10 needs 8.1 µs for it, 13.7 for BLAKE2b, 3.9 for Poly1305, 1.5 for OCB's authentication and 1.4 for GMAC. A key that
all recipients share would let one forge an input for another, so each gets [its own GMAC](../docs/design/network.md#multicast). [lean-messages.md](lean-messages.md) had rejected that, because the owner computes 9 to 12 tags for one
digest. But a device receives three owners' requests, and the devices bind. The owner pays about 5 µs more for a request. Each coordinator times both at its start, so a processor with a slow GMAC keeps the digest.

| Load | The digest's layer time, relative to tags |
|---|---|
| 25 answers, in three runs | +0.9 ± 0.8%, +1.7 ± 0.6%, +2.2 ± 0.8% |
| 25 answers, 40 layers, 915 positions | **+2.4 ± 0.9%** |
| One answer, with tags for all frames | -1.3 ± 0.8% |
| One answer, with the digest for frames under 6 KiB, as now | +1.2 ± 0.8% |
| Prompts: the devices' time for each product | +1.4 ± 1.4% |

Only the third run of 25 answers had the limit of 6 KiB. Coordinators and devices of 0.5.0 were each run against the new ones, and gave the same answer.

## Waking from a stall

A device that woke sent a keep-alive at once, and only then read 3 to 10 ms of datagrams, 128 packets in each turn. Its owners gave it tiles, found it late again, and one of them demoted it for 125 ms, which broke the merges. It now drains its
sockets first. These runs have 40 layers and 25 answers:

| Measure | Before | Draining alone | Draining, and no reply before that |
|---|---|---|---|
| Prototype, one run: tokens/s | 45.3 ± 0.8 | 44.6 ± 1.1 | 47.4 ± 0.5 |
| Late again after a stall of over 250 ms | 31% | 62% | 13% |
| Fully merged steps, by time | 91% | 97% | 98% |
| Two later runs: a layer's time | | | +0.4 ± 1.2%, -1.7 ± 1.2% |
| The same, without the stalled time in the regression | | | +0.6 ± 2.0%, -0.8 ± 2.1% |
| Pauses of over 100 ms after which most steps of the next 0.1 s had under 10 rows | 123 of 564 | | 66 of 467 |

So it repairs the merges, but **the later runs do not confirm the prototype's 4.6%**. The gain is probably about 1%. The second of them has the final code.

## What failed

Effects on a layer's time for 25 answers; negative is faster.

| Attempt | Effect |
|---|---|
| **Steps for held rounds in idle time,** in commit c497f4f2, which cacc6f8f removes | -2.3 to -2.8%, ± 0.9, in three runs on 4 layers. **On 40 layers, -0.2 ± 0.9% at 320 positions and +0.8 ± 0.9% at 915** |
| The same, with the replies held back | -0.8 to -1.3%, ± 0.9 |
| Replies of twice the size; half; a third | +3.5 ± 1.4%; -1.3 ± 1.2% and +0.6 ± 0.7%; +0.3 ± 1.2% |
| Input frames of 3 kB; 7 kB; 30 kB, in place of 12 | +0.1 ± 1.2% and +1.0 ± 0.7%; +0.7 ± 1.2%; -1.5 ± 1.5%. A first run had -3.5 ± 1.7% for 4 kB |
| Groups of 10,000 values; 5,000 | -1.9 ± 1.2% and -0.3 ± 0.7%; +1.0 ± 1.2% |
| Steps of twice the length | +0.6 ± 0.7% |
| 100 `PAUSE` instructions in each empty poll | +0.4 ± 0.7% |
| Prompts' replies of up to 24,000 values | The devices' products per second: -0.2 ± 1.4% |

I nearly kept the steps for held rounds. **A model of 4 layers misleads about the owners' skew:** it commits ten times as often, so etcd, the control loop and the self-check keep the engine off its core for 17% of the time, a third of that
in blocks of over 1 ms. Moving them to another core gained 5.1 ± 1.5% there. The early steps probably only filled those blocks.

| Not built | Why |
|---|---|
| Hedges without their input | In the prompts' phase, 709 further requests resent 17 MB/s, beside 29 MB/s of first requests. But many of their recipients never got the input, and all must still decode it. The estimated gain is under 1% of the job, for a change of the protocol |
| Connected UDP sockets, fewer copies of a reply | The profile gives them 0.2 and 0.3% of a device's time |
| A socket filter for other recipients' datagrams | An estimated 0.6% of a device's time during prompts. Only a message's first datagram names its recipients |

## What stands in the way

A device's messages are now about 3,000 sends of 8 µs and 3,300 reads of 3 µs in each second, mostly in the kernel, and fewer but larger replies lose. Before the first share, what remains is the link and the products.
