# Five-bit matrices, narrow inputs and the overflow list

## Problem

A 5-bit model's data shards would take 8 bits in the released layout, and its parity overflows int8 in up to 1 value in
1,000, which was the packer's threshold for 12 bits. The hot case is one core that streams shards from DRAM with 1 or
8 to 14 input rows while 11 other cores do the same.

All figures are from virtual cores of a shared AMD EPYC (Zen 5) at a load average of 17 to 24. Variants in one row
alternated in slices of 8 ms in one process, and each figure is the median of 15 slices per thread. Compare within a
row. No ARM board was available: the NEON kernels are tested under qemu and were not timed.

## Layout

| Option | Instructions per word on AVX-512 (counted) | Verdict |
|---|---|---|
| Four lines of nibbles and a line of fifth bits | 3.4 | Not built |
| Five words in the high bits of their bytes, three spread over the rest | 2.4 | Not built: values times 8 leave `VPMADDUBSW` no room in 16 bits |
| The same in the low bits, plus 16 | 2.4 | Chosen. `SDOT` cancels the bias with the input's sum, as x86-64 does |

## Prefetch distance

GB/s per core with `avx512-vnni`, for 640 x 16,384 on 12 threads. "Read" is a plain two-stream read of the same bytes.

| Value bits, input rows | Read | 16 KB chunks (before) | 4 KB ahead (chosen) | 16 KB ahead |
|---|---|---|---|---|
| 5, 1 | 14.8 | 14.4 | 15.1 | 14.5 |
| 5, 10 | 17.2 | 13.8 | 14.4 | 13.8 |
| 5, 14 | 16.3 | 11.4 | 11.7 | 11.4 |
| 8, 1 | 17.6 | 17.4 | 16.4 | 18.0 |
| 8, 10 | 15.3 | 14.4 | 16.5 | 15.0 |
| 8, 14 | 19.6 | 15.8 | 17.1 | 16.6 |

The gain is about 5%. A distance of 1 KB lost up to 15%, and a prefetch to L2 gained nothing. With two input groups a
short distance lost 30%, so those keep their chunks. The kernel now holds 14 input rows instead of 13: as two groups of
7, 14 rows reached 56% (5 bits) and 75% (8 bits) of the read rate, on 4,096 x 5,120, against 72% and 87% in the table.
At 5 bits, 14 rows are bound by `VPDPBUSD`, not by DRAM.

## AVX2

The released kernel kept sums for 4 input rows in registers and multiplied every 8-bit value as two nibbles, at 104
GMAC/s for 4 bits and 57 for 8 (journal/kernels.md). The new one keeps the values in registers and the sums of 16 rows
in L1. docs/performance.md has its rates; 6-bit inputs make 8-bit parity about twice as fast as 8-bit inputs do.

I expected 5-bit values to gain from adding 8 words in a lane instead of 4. That needs one broadcast per product instead
of one per two, and gave 81 GMAC/s against 91 at 8 rows and the same at 14, so it was removed. Choosing the lane length
from the sums of the actual input, not from its largest value, was estimated at 10% and not built.

## Overflow list

A 5-bit model may have 1 entry in 256 values, which costs at most 0.375 bits a value. Best GMAC/s at 14 input rows from
the L2 cache, in separate runs:

| Entries per value | Scalar loop over the input rows | One vector for 16 input rows (chosen) |
|---|---|---|
| 0 | not comparable | 380 |
| 1.0e-3 | 284 | 309 to 368 |
| 2.7e-3 | 213 | 307 to 313 |

The vector form needs the input transposed, which is done at its first use. Below 4 input rows the scalar loop stays.
An index by panel replaces two binary searches over cold memory in each call; it was not timed by itself.

## The owner's work

`forward_pass_benchmark` gave 79, 277 and 873 microseconds per token and layer at positions 0, 1,000 and 4,000, at a load
average of 60. At 1,000 the two attention kernels took 37% of the samples, the softmax 8%, the rotation 7%, rescaling 10%
and the gated unit 4%. Attention reads 2 KB per position, and those kernels ran at about 16 to 20 GB/s, near the DRAM rate.

With `avx2`, the byte kernel of `V^T p` took 28% of the samples at 1,000 positions: a 16-bit weight is two input rows, and
each is multiplied by two nibbles. A separate kernel on `VPMADDWD` now takes the weights whole. In three alternating runs
of `ValueSums` with head size 128, it raised 5 queries from 24 to 25 GMAC/s to 47 to 57, 1 query from 11 to 12 to 15 to 23,
and 40 queries from 30 to 31 to 63 to 67. The other operations were left as they were.
