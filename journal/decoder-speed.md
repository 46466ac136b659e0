# The decoder's speed

## Problem

One coordinator core decodes and checks 2.04 million result values per `13b` token, from up to 3.6
million share values. The aim was 2 ms per token, or 50 us per layer and row.

## Arithmetic

| Option | Assessment |
|---|---|
| Inverse modulo a prime above twice the range | Results have 31 bits, so this needs 64-bit products and a reduction per value. Not built. |
| Floating-point inverse and rounding | Needs a bound on the condition number of every subset of every code. Not built. |
| Wrapping integers | Chosen. |

An MDS code over the integers has even minors, so its inverses do not exist modulo 2^32. But 2^s
times the inverse does, for a small s per subset, and it yields the result modulo 2^(32 - s) with
plain 32-bit multiplications. Of the 3,003 subsets of (14, 8), 1,565 have s = 0, 787 have 1, 338
have 2, and the largest is 9. Typical results have 16 bits.

Nothing relies on results being typical. A tile of 512 positions stands only when its encoding is
shown to equal the k shares; otherwise it is decoded again in 64-bit lanes.

The first version had a third path in 128 bits, for s > 32, which no test could reach. Enumerating
all minors showed that exactly one, in (31, 13), has 33 factors of 2, and its s is 32. The path was
deleted, and that subset is now a test.

## Packing

Values are interleaved over 16 lanes, so unpacking is shifts by the same count in all lanes, on any
instruction set. One width per 512 values gives 17.2 bits per value on `13b`. Groups of 64 would
save an estimated 0.2 bits after their headers, and were not built.

## Changes, one at a time

Microseconds per layer for a batch of 8 rows, with replies from random slots: best, median and worst
of five alternating runs. AMD EPYC (Zen 5), shared with other jobs at a load average of 60 to 70 on
32 cores, so the spread is wide and the best run is the most comparable.

| Version | 8 shares | 14 shares |
|---|---|---|
| First version | 308, 370, 580 | 467, 601, 914 |
| Unpacking unrolled for each width from 8 to 24 | 312, 451, 553 | 438, 594, 845 |
| Secret check with explicit even and odd lane products | 259, 359, 415 | 403, 510, 668 |
| Tiles decoded and compared in the result's memory | 251, 296, 321 | 343, 422, 437 |
| A width bound in place of re-encoding the k decoding shares | 191, 286, 405 | 312, 496, 640 |
| Final | 200, 245, 279 | 326, 380, 431 |
| Final, AVX2 (three runs) | 235, 425, 562 | 384, 587, 686 |
| Final, baseline x86-64 (three runs) | 961, 1,157, 1,690 | 1,507, 2,022, 2,851 |

The final medians are 1.2 ms per token from 8 shares and 1.9 ms from 14. A single row takes 32 and
49 us per layer; these runs reuse one layer's keys, so they omit reading 10 MB of keys per pass from
DRAM. A round of `small` takes 3 us.

- Unrolled unpacking was expected to gain most, as the top entry of the first profile. Its gain is
  within the noise here.
- g++ 12 vectorizes the 32 x 32 -> 64-bit dot product poorly on x86, hence the intrinsics. Their
  first form passed vectors by value between functions of different instruction sets, which gave
  wrong sums at -O0, where nothing is inlined.
- At a batch of 64 a row costs 2.3 times as much, probably because the result (8 MB for the largest
  matrix) is written, then read for the check and for each late parity share, from beyond L2.
  Running the check tile by tile would save one of those passes; it was not tried.
- In the last profile, with 10 shares, the secret check takes 31%, linear combinations 17% and
  unpacking about 12%.

## Digests in place of shares

A digest saves 0.55 MB of traffic per token and slot, but checking it means encoding, packing and
hashing the share. 8 shares and 2 digests take 487 us, against 231 us for 10 shares: 0.6 ms more per
token and digest, where the share takes 4.4 ms of a gigabit link. The collector therefore checks
only as many digests as the quorum needs, and the others on request. A keyed linear hash would be
faster than SHA-256, but it needs a secret per device and was not built.

## Speed of version 0.1.0

`build/bin/coding_benchmark`, (14, 8), `13b` shapes, one core of an AMD EPYC (Zen 5, AVX-512) that
other jobs were loading heavily. Figures are the median of five runs, scaled from one layer to 40.

| Work on a coordinator | Time |
|---|---|
| Decode and check the weight rounds of one token, batch of 8: from 10 shares | 1.2 ms |
| The same, and compare 4 late shares | 1.9 ms; 2.9 ms with AVX2 |
| The same at a batch of 64, whose results leave the L2 cache | 4.4 ms |
| From 8 shares and 2 digests, batch of 8 | 2.4 ms |
| Decode and check scores and values of one token over 4,000 coded positions | 11 ms |
| Decode, check and restore one fetched block, one block per round | 3.5 ms |
| Encode one block for all 14 slots; sketch it | 4.2 ms; 4.6 ms |
| Derive the weight keys | 14 s |
| Encode the weight shards of all 14 slots | 38 s |

| Work on a device | Time |
|---|---|
| Pack the weight shares of one token | 0.05 ms |
| Scores and values of one token over 4,000 coded positions | 13 ms |
