# Entropy coding of shares and inputs

Fixed-width groups are about 1.35 bits per value wider than a share's entropy, and the owner's link is the
bottleneck. The target was 0.2 bits above the entropy, at 0.3 ns per value in each direction.

## Choice

By calculation, a Rice code with the best shift is 0.08 to 0.17 bits above a Gaussian's entropy, so no
table-based coder was built. The existing layout of 16 lanes of 32 bits would pad a vector of 640 values by
0.4 bits per value on average, so the low bits are byte planes and one short bit stream. Unary quotients as
one bitmap per level would need `pdep`, which NEON lacks. The decoder instead looks up the positions of each
byte's 1 bits and subtracts neighbours, which is the same code on every instruction set.

## Measurements

`rice_code_benchmark` on synthetic Gaussian vectors, on a shared AMD EPYC virtual machine whose timings
varied by a factor of 2 between runs. Times are ns per value with AVX-512, the minimum of 30 repetitions.

| Vector | Bits above the entropy | Encode | Decode |
|---|---|---|---|
| 5,120 int8 | 0.11 | 0.24 | 0.24 |
| 4,096 int32 | 0.13 | 0.27 | 0.30 |
| 640 int32 | 0.12 | 0.28 | 0.34 |
| 160 int32 | 0.18 | 0.42 | 0.60 |
| 80 int32 | 0.25 | 0.64 | 0.92 |
| 16 int32 | 0.80 | 1.95 | 3.45 |

AVX2 misses the speed target: over the runs, 640 int32 values took 0.46 to 0.81 ns to encode and 0.40 to 0.66 ns
to decode. Short vectors miss both targets. NEON was not timed.

- Appending the codes of 16 quotients at once instead of 8 cut the encoding of 640 values from 0.48 to 0.33 ns,
  in one run each.
- The decoder's table loop is its largest part. The guess that its store addresses stall later loads was not
  confirmed: computing them with a bit-parallel population count took 0.41 ns against 0.34, and was dropped.
