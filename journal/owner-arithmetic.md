# The owner's arithmetic for each value

## Problem

A row of a `13b` layer has 50,000 result values and 32,000 input values. By the benchmarks, their arithmetic took about 115 µs with AVX2 on a Zen 5, and an estimated 450 µs on a Cortex-A76.
With the wavefront, most of it lies between a reply and the next request. Each device also decodes the inputs of all rows.

## Method

For the x86-64 factors, both versions alternated in one process on a shared Zen 5, and a factor is the median of 1,500 pairs. The erasure decoder's are from alternating processes.
The Cortex-A76 figures are **estimates** from qemu and llvm-mca, without cache misses. All results are bit-identical.

| Change | Case | AVX2 | AVX-512 | Cortex-A76: ns per value before, after |
|---|---|---|---|---|
| Decode a tile in one pass, in place, with fixed width limits instead of measured widths | 64 values, 1 vector | 3.1 | 3.0 | 1.8, 1.2 |
| | 256 values, 4 vectors | 2.0 | 2.3 | 1.5, 1.0 |
| Rice decoder: a table loop without spills, and the last step in intrinsics | 5,120 int8 | 1.25 | 0.95 | 0.63, 0.46 |
| | 256 int32 | 1.04 | 0.91 | 1.19, 0.78 |
| | 48 int32 | 1.37 | 1.01 | |
| | 64 int32 | 0.94 | 0.93 | |
| Rice encoder: int8 values are summed and split without widening | 5,120 int8 | 1.16 | 1.17 | 1.39, 1.28 |
| Gated unit: the polynomials in 16-bit lanes, four chains at once | 1,024 | 1.48 | 1.54 | 4.4, 2.0 |
| The same with two chains (dropped) | 1,024 | 1.21 | 1.20 | |
| Rotation by two transpositions | 1,024 | 1.21 | 0.59 (not used) | 2.1, 2.0 |
| Then the scan unrolled, and narrowing with 2 shuffles instead of 5 | 1,024 | 1.34 | 0.97 | |
| | 5,120 | 1.37 | 0.99 | |
| The same two in RMSNorm | 5,120 | 1.20 | 0.92 | 1.1, 1.1 |
| The residual saturates in a second pass, only if it must | 5,120 | 1.89 | 1.30 | 1.7, 0.9 |

## What did not work

- I expected the Rice decoder's last step to dominate, and rewrote it first. That gained nothing: g++ then spilled the table loop, which took 75% of the time with 110 instructions for a word.
  It has 55 now, and is still about half. A loop with vector additions was counted at 43, and one on `PEXT` at 50; neither was built.
- The Freivalds product of int32 values is at its roofline, with 16 vector instructions for 8 values in 4.5 cycles. A floating-point shuffle in place of the shifts gained nothing.
  Two limbs instead of three would save a fifth, but only for values below 2^21, which the sums of coded attention exceed.
- The checksum, the rescaling to narrow values and the quantization take 0.08 to 0.17 ns a value with AVX2, and were left unchanged.
