# The arithmetic and the kernels of the narrow cache

## Problem

With 25 sessions of 4,000 tokens on `13b`, a third of the 8-bit cache was not resident, and 0f04fac decoded 12 tokens/s. Residency alone was not enough:
a shared, fully resident context of 4,000 tokens gave 17 tokens/s on Zen 3, against 39 at short contexts. An owner has 8.3 rows in a layer, so one row's attention
must take well under 1 ms on one AVX2 core. The format must also stay linear in its stored digits, because devices compute on coded blocks.

## The widths

A float simulation gave these losses against the 8-bit cache, for SmolLM2-1.7B and 360M. Retrieval counts the right ones of 96 doses and codes in
3,000-token chats; differences under 5 are noise. The 5-bit weights cost a KL divergence of 0.063.

| Key and value bits | Plain: KL | Retrieved | With the recipe: KL | Retrieved | Spare MB at 25 x 4,000 |
|---|---|---|---|---|---|
| 8, 8 | 0 | 89, 84 | | | -890 |
| 6, 5 | 0.006, 0.005 | -, 78 | 0.0009, 0.0007 | -, 84 | 0 |
| 6, 4 | 0.015, 0.013 | -, 75 | 0.0012, 0.0011 | -, 82 | 182 |
| **5, 4** | 0.024, 0.021 | 85, 62 | 0.0022, 0.0016 | 89, 81 | 365 |
| 4, 4 | 0.070, 0.060 | 84, 56 | 0.0051, 0.0032 | 86, 73 | 547 |

The recipe keeps 8 bits in the first block and in the query's own block, subtracts each block's mean key, rotates the values and uses all uniform levels.
A codebook gained little, and is not linear.

## The arithmetic

These choices were made by counting AVX2 instructions for one position and KV head, whose 5 queries need 1,280 products. Only the chosen forms were built.

| Part | Options, with their instructions | Choice |
|---|---|---|
| Weights of values | 16 bits: 80. 8 bits: 45. 7 bits: 42.5 | 8 bits, with a shift for each block and query |
| Queries | 8 bits: 45. With a bounded sum of magnitudes, so that 16-bit lanes never widen: 41 | The 8-bit query, which the 8-bit blocks need too |
| Softmax | The 8-bit cache's, in 32-bit lanes: 29. Within each block, in 16-bit lanes: about 13 | Within each block |
| Checksum | 32-bit words times weights, modulo 2^64: 22. 16-bit words, modulo 2^32: 9. Fletcher's sums: 9 | 16-bit words |

- **A block's reference is an integer logit.** The blocks then combine by shifts alone. With a block's true maximum, each block and query needs an exponential, and its weights
  another multiplication to keep their precision.
- **A weight is a byte shifted left, and stays below 2^16.** I first wanted a free 16-bit multiplier for each block. Within 16-bit weights, that drops every block whose largest weight is
  512 times below the context's, and 62 such blocks can hold as much as the top position. Wider weights would have changed the values round.
- **A digit d means d + 1/2, and the owner adds the halves.** With odd digits 2d + 1, shares would be one bit wider. As it is, devices compute what they
  compute for 8-bit blocks, and one values round can mix both forms.
- **Steps are a byte times a power of two for the block,** not step codes, so applying them is one multiplication.
- **The mean key is an ordinary 8-bit key.** Its rounding loses nothing, because the digits encode the difference from the rounded mean.
- **The checksum's weights are odd, with distinct magnitudes,** so every change of one or two bits is detected. Fletcher's sums over 64-bit lanes miss two flips of a top bit at an even distance.

Against a real softmax over the same digits, the weights of 62 random blocks have a relative error of 0.6% at most. The digits have about 10%.
A query below position 128 has no narrow block, and gets the bits of the 8-bit cache.

The mean does not remove a key bias in a pair that turns within 64 positions, and narrowing multiplies that pair's error by 8. The narrow cache is therefore a
field of the model, and not part of the arithmetic version. [query-key-biases](query-key-biases.md) has that problem and its solution.

## The kernels

A step unpacks 16 columns of two vectors of rows into 8 registers, and multiplies them by every query. Eight products fit a 16-bit lane, so AVX2 needs no
check of its operands. With 16 registers its 32-bit sums are in memory. Unpacking a whole tile first would have been simpler, but by count its stores cost a Cortex-A76 10%.

All x86-64 times are from a shared Zen 5 at a load average of 80 to 150, where the same loop ran up to twice as fast at one moment as at another. A factor compares the CPU times of
builds that ran on one core at the same time. Cortex-A76 times are estimates: llvm-mca on a qemu trace, with every load hitting L1. No Zen 3 was timed; llvm-mca gives it
41 and 38 cycles for a step of keys and of values, or 0.38 ms at 3.25 GHz for the narrow products of 4,000 positions.

| Change | Measured on | AVX2 | AVX-512 | Cortex-A76 |
|---|---|---|---|---|
| The narrow cache, all changes included | One row at 4,000 | 1.85 | 1.6 | 1.37 |
| The same | 32 rows at 3,968 | 1.5 | 1.2 | |
| Explicit broadcasts and reductions, and a shorter end of each step | One row at 4,000, cached | 1.08 | 1.2 | |
| Products of the own block stop at the row's position | One row at 100, cached | 1.11 | 1.02 | |
| `SDOT` kernels for 8-bit tiles, with their checksums | One row at 4,000, 8 bits | | | 1.23 |
| NEON kernels for narrow tiles, against the portable code | One row at 4,000 | | | 4.5 |
| Prefetching the next tile to L2, against none | One row at 4,000 | 1.9 | 2.1 | |
| Prefetching to L1, or two tiles ahead (dropped) | The same | 1.0 | 1.0 | |
| Omitting the checksums of narrow tiles (only to measure them) | The same | 1.02 | 1.01 | |
| Twice the queries in a step: 20 with AVX2 (dropped), 10 with AVX-512 | 32 rows at 3,968 | 1.0 | 1.05 | |

g++ 12 built `vector + scalar` lane by lane, and split a vector into halves through memory.

| One row at 4,000 positions, µs | Products at the instruction peak | 4.7 MB at the sequential rate | Narrow cache | 8-bit cache |
|---|---|---|---|---|
| AVX2 | 230 | 225 | 540 | 940 |
| AVX-512 | 100 | 225 | 320 | 530 |
| Cortex-A76, estimated | 530 | 430 | 1,300 | 1,770; 2,180 before its `SDOT` kernels |

The x86-64 times are 3rd percentiles with 4 KB pages; the means were 1.2 to 1.5 times as long. Huge pages made AVX-512 7 to 27% faster in two pairs of runs.
AVX-512 is bound by memory. The others are bound by their instruction count: of an AVX2 step's 123 vector operations for keys, 70 are products and their 16-bit sums, 20 widen them,
23 unpack and 10 are the checksum. With NEON, 40 of 66 are products.

I expected the softmax within blocks to be twice as fast as the 8-bit cache's. With AVX2 on Zen 5 the two take about as long, 12% of a narrow row. It has fewer instructions, but it
also multiplies the mean key, and waits for five reductions across lanes for each block and query. What it buys there is the byte weights.
Running each step of the exponential on all of a block's vectors (1aeae83) gained about 1% of a row, which is within the noise, and was removed.

Narrowing one layer of a block takes 55 to 80 µs, and an estimated 190 on a Cortex-A76. That is 1 to 3 µs for each position, so it was not tuned.

Resident blocks stay in ordinary pages. Huge pages saved 7% with AVX2. Blocks are on the heap, though, and the kernel would fill the holes that
trimming leaves there, outside every memory budget.

## Coded blocks on devices

A device unpacked its shares to 32-bit lanes and multiplied those. Shares of narrow blocks have about 4 to 11 bits, so it now multiplies 16-bit lanes. A wider part, or a block
whose weights could overflow a 32-bit sum, takes a plain loop. These are the factors for one row and 62 narrow blocks, with the unpacking and the decoding of weights.

| Round | AVX2 | AVX-512 | Cortex-A76, estimated µs before and after |
|---|---|---|---|
| Scores | 1.25 | 1.13 | 696, 509 |
| Values | 1.25 | 1.14 | 790, 577 |

About half of the time is unpacking, waiting for memory and decoding the weights. Unpacking straight to 16 bits would be the next step.
