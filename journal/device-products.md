# The devices' products for merged rounds

## Problem

With merged rounds a device multiplies 8 to 14 input rows per call, and on a Zen 3, which has only AVX2, that arithmetic was expected to bind the main job.
Version 0.4.0 reached about 70% of the `VPMADDUBSW` peak, and lost another tenth at 17 rows. The wavefront also multiplies the down matrix in blocks of 1,024 columns,
which at first ran 22% slower than whole rows.

## Method

On a shared Zen 5, the variants were loaded into one process and alternated after each matrix. A factor is the median of those pairs' ratios.
The host changed the peak between 115 and 205 GMAC/s, probably through the core's other hardware thread. Zen 3 figures are from one core of an otherwise idle
virtual machine, in three alternating runs. All results were compared between the variants.

llvm-mca 14 and 19 were no guide for Zen 3. They charge each broadcast from memory to an arithmetic pipeline, and predicted 64% of the peak for a loop that reached 85%.

## The inner loop

A product takes one multiplication and one addition for 32 values, on four pipelines. Extracting a 5-bit vector takes 2.9 more instructions, which bounds 12 rows at 89%.
These are loops in assembly, with 12 input rows and everything in the L1 cache, in GMAC/s on Zen 3. Only the rows that say so widen their 16-bit sums.

| Loop | Instructions per product | 1 core | Each of 24 cores |
|---|---|---|---|
| Peak | 2.0 | 167 | 140 |
| 5 bits: values in registers, sums in memory (chosen) | 3.06 | 142 | 108 |
| The same with two panels, and three words at a time | 2.94 | 147 | 109 |
| 5 bits: sums of 6 rows in registers, values stored as bytes by the first 6 | 3.03 | 146 | 114 |
| 5 bits: row-major values, so that an input is a memory operand and needs no broadcast | 2.31 | 156 | 124 |
| 8 bits: values in registers, widened after each step (0.4.0's form) | 3.08 | 136 | 106 |
| The same, widened after two steps | 2.96 | 145 | 112 |
| The same, never widened | 2.83 | 153 | 117 |
| 8 bits: sums in registers | 2.83 | 159 | 122 |
| 8 bits: row-major | 2.08 | 165 | 134 |

Row-major values were not built. They need a second layout in a device's memory, for one instruction set that no board has. By instruction count, widening and the horizontal sums would leave
a gain of 5 to 8%. One level of Strassen's algorithm was counted at 5% at most, and Winograd's inner product and table lookups at no gain.

Sums in registers were built, in commit 723d5669, and removed by 5f7f67fc. With 8-bit values every widening is then a load and a store more. These are factors against 0.4.0 on Zen 5.

| Value bits, input limit | Input rows | Sums in registers | Values in registers (chosen) |
|---|---|---|---|
| 5, 29 | 8; 13; 17; 32 | 1.04; 1.05; 1.18; 1.11 | 1.05; 1.05; 1.17; 1.05 |
| 8, 29 | 4; 8; 13; 17 | 1.12; 1.07; 1.06; 1.13 | 1.18; 1.12; 1.08; 1.15 |
| 8, 55 | 12 | 0.93 | 0.96; 1.00 with the variant for small pairs |
| 8, 127 | 12 | 0.74 | 0.79; 0.98 with it |

g++ 12 was the largest obstacle: it computed 60 addresses ahead of a branch and spilled them, and rebuilt constants in each step. The loop over the input rows is therefore one assembly statement.

| Further change | Factor on Zen 5 |
|---|---|
| Runs as long as the inputs allow, instead of aligned pairs of steps, at 8 bits and limits of 10, 24 and 29 | 1.05, 1.01, 1.00 |
| Prefetch 64 steps ahead instead of 32, with 1, 4 and 12 rows at 5 bits | 1.09, 1.04, 0.99. On Zen 3 the difference was within the noise |
| Software prefetch also for one row at 8 bits | 1.15 with AVX2; 0.94 with AVX-512, which keeps none |
| A shorter setup, and masks in memory | 1.01 to 1.03 |
| For AVX-512, 32 steps ahead instead of 4 KB, or inputs as broadcast operands of every or every second row (all dropped) | 0.90 to 1.02; 0.87 to 1.13; 0.98 to 1.05 |
| Prefetch of the packed input, or of the values only to L2 (dropped) | 0.99 to 1.00 |
| Prefetch of the step's next tile instead of the shard's next rows | 1.00 to 1.03, in a test that read every tile in the end |

## Overflow entries

Entries are sorted by row, so a block of columns scanned all of a panel's, which took 12% of its time at 1 entry in 1,000 values. An index by block removed that. It takes 4 bytes
for each entry, and is built only for a matrix that is multiplied in blocks.

The vector loop of [five-bit-kernels](five-bit-kernels.md#overflow-list) had beaten a scalar loop with the input rows outermost. With the entries outermost, the scalar loop was 0 to 5% faster
than the vector loop for whole rows, at 8 to 32 input rows, and as fast for blocks. With AVX-512 it was up to 7% slower, at 32 rows and 1 entry in 1,000.
The vector loop and the transposed input were deleted.

## Result on Zen 3

GMAC/s from DRAM, at commit 1827c2e, which has the kernels of 0.4.0, and at 5f7f67f, as medians of three runs. The peak was 160.

| Shard | 8 input rows | 12 | 17 |
|---|---|---|---|
| 4,096 x 5,120, 5 bits | 113, 118 | 121, 126 | 110, 128 |
| The same, 8 bits | 109, 119 | 109, 128 | 109, 131 |
| 640 x 16,384, 5 bits | | 121, 124 | |
| The same, 8 bits | | 112, 116 | |
| In blocks of 1,024 columns, 5 bits | | 94, 113 | |
| The same, 8 bits | | 89, 106 | |

Blocks are still 9% slower than whole rows, against a target of a few percent. With AVX-512 on Zen 5 they are 11 to 23% slower.
One input row lost speed on Zen 3, where a single core reads 20 GB/s: 8-bit shards went from 19 GMAC/s to 17 or 18, and 5-bit shards from 28 to 27. On Zen 5 the same code gained 4 to 30%,
and dropping the software prefetch or the runs made it slower there. The cause was not found. With many cores at once, both versions ran at the DRAM rate.

The guess that only arithmetic binds was wrong. With 12 cores at once, each read 6 to 10 GB/s in six runs on a noisy host. Parity then ran at 51 to 69 GMAC/s with 8 input rows,
69 to 105 with 12, and 81 to 108 with 32. Below about 12 rows, DRAM binds there.

## NEON

The `SDOT` kernel held 5 input rows, and so extracted each 5-bit value once for every 5. It now takes half or a quarter of a panel's rows in each pass, for up to 18 input rows.
These are **estimates** of the inner loop's share of the `SDOT` peak, from llvm-mca 19 as Neoverse N1, with all loads from the L1 cache. No board was measured.

| Input rows | 4 | 8 | 12 | 14 | 18 |
|---|---|---|---|---|---|
| 5 bits, before | 67% | 67% | 67% | 71% | 70% |
| 5 bits, after | 68% | 81% | 86% | 88% | 90% |

At 8 bits both reach 99 to 100%. The rest at 5 bits is the 14 instructions that extract 8 vectors.
For whole calls with 12 input rows, with packing and overflow entries, `scripts/arm-cost` estimates 82% of the peak at 5 bits and 93% at 8, and for blocks of the down matrix 79% and 86%.
