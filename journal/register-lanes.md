# The devices' products in a real station

## Problem

On 14 boards the devices bind the main job, and products take two thirds of their CPU time. On a Zen 3 their steps reached about 100 GMAC/s, against 125 for the same kernels
in `kernels_benchmark` and an instruction peak of 162.

## Method

A harness loaded all variants into one process, and alternated them after each shard. It used the shards and tiles of `13b` at k = 6, two of every three tiles, and input buffers that were not in the cache.
A factor is the median of 21 to 101 pairs, and repeats within about 1 to 2%. For the station, devices counted the time and products of each step during a `burst` on 4 layers. On Zen 3, the variants
then alternated every 170 or 250 ms. The machines are virtual: a shared Intel Emerald Rapids that was restricted to AVX2, and a Zen 3. **No whole job was timed for these changes alone,** and nothing was timed on ARM.

## Where the gap comes from

On Zen 3 it comes from the machine. Loops on registers lose as much as the kernels when more cores are busy, at the same clock of 3.15 GHz. With 9 cores at once, one core's rate alternated between about 125 and 82 GMAC/s in all
shapes. The host therefore seems to put two virtual cores on one physical core.

| Inner loop, from the L1 cache, in GMAC/s | 1 core | Each of 9 | Of 17 | Of 32 |
|---|---|---|---|---|
| Multiplications alone | 203 | 171 | 163 | 145 |
| With their additions: the instruction peak | 161 | 128 | 124 | 107 |
| 12 input rows with lanes in memory, as in 0.5.0 | 145 | 110 | 107 | 90 |
| The same, with the stored lanes added first | 148 | 114 | 109 | 92 |
| The same as 0.5.0, with 6 words for each store | 147 | 113 | 109 | 89 |
| Lanes of 6 input rows in registers | 158 | 121 | 115 | 98 |
| The same with the values as memory operands, and 1 input row | 158 | 123 | 115 | 98 |
| Winograd's inner product, without its corrections | 171 | 124 | 118 | 96 |

I guessed that polling neighbors took the shared core's time. 200 `PAUSE` instructions after each poll changed nothing. A search of 326 instruction orders found none for lanes in memory that was clearly better than adding the stored lanes first.

The rest is small. On the Intel machine, packing the input took 3.7% of the steps' time, and overflow entries and stores about 1% each. Batches of fewer than 10 rows are bound by DRAM, at 15 to 85 GMAC/s.

## Each change

| Change | Intel | Zen 3 |
|---|---|---|
| Pack the input in the order of its destination (21877d0f) | Packing in the station: from 3.7% to 2.7% of the steps. Products of small shards: 1.03 at 32 rows, and 1.06 with AVX-512 | Not timed alone |
| Prefetch to L2 and then to L1, for small batches (2214bcc2) | 8 bits: 1.12 at 4 rows, 1.08 at 8 and 1.04 at 12. 5 bits: 1.05 at 4 rows | 0.96 to 1.01 at 12 rows; within the noise in the station |
| Widen half steps, for an estimated fifth of the down matrix's steps (2849ac15) | 1.03 for its parity shards | Not timed alone |
| Extract the last 5-bit word with averages (1a0f96c1) | 1.01 at 12 rows | Not timed alone |
| Add the stored lanes first (e7ce5b62) | Not timed alone | With the row above: 1.03 to 1.05 at 5 bits, and 1.00 to 1.02 at 8 |
| Uniform runs (7f39f822) | Against Strassen's algorithm at 32 rows, 0.99 at 5 bits. At 8 bits, 1.02 to 1.06 | See below |

## Uniform runs

[Sums in registers](device-products.md#the-inner-loop) had lost before, because 8-bit values forced a widening after one to three steps. That limit assumes the largest value in every column, and counts the bias.
Lanes that wrap need only the true sum to fit, and the Cauchy-Schwarz inequality bounds that by one number for each shard. By calculation, parity then gets runs of about 8 steps, and 4 in the down matrix.
All input rows also share one extraction of the values.

These are factors on Zen 3 against 2849ac15, with 12 cores at once, for gate and up and for down. They include the averages.

| Value bits | 8 input rows | 12 | 13 | 25 | 32 | 96 |
|---|---|---|---|---|---|---|
| 5 | 1.01, 1.02 | 1.05, 1.03 | 1.05, 1.02 | 1.15, 1.10 | 1.13, 1.10 | 1.19, 1.12 |
| 8 | 0.98, 1.00 | 1.08, 1.02 | 0.99, 0.91 | 1.07, 1.02 | 1.10, 1.10 | 1.13, 1.04 |

8 and 13 rows leave registers empty, and gain no more than the new order does, so they keep the micro-kernels. So do the other counts below 16 but 11 and 12, which were not timed apart.
In two runs of the station, the steps had these GMAC/s without and with uniform runs. The down matrix is left out; it gained up to 6%.

| Value bits | 11 or 12 input rows | 16 to 31 | 32 | More |
|---|---|---|---|---|
| 5 | 104, 105; 118, 120 | 124, 126; 115, 115 | 123, 132; 123, 129 | 114, 129; 106, 121 |
| 8 | 101, 107; 115, 121 | 124, 129; 112, 117 | 121, 129; 124, 130 | 120, 118; 112, 122 |

Over all steps that is 1 to 3%, because only 53 to 63% of their time had such batches. A quarter to a third of the down matrix's parity steps fell back to the micro-kernels, probably because one unit already exceeds the bound for the largest parity coefficients.

The costs: with AVX2, a device reads each 8-bit shard once more when it loads it, at 4.8 GB/s on the Intel machine.

## What failed

| Attempt | Outcome |
|---|---|
| One level of Strassen's algorithm for 5-bit shards and at least 19 rows, added by 4a01cff7 and removed by 7f39f822 | 1.04 to 1.07 at 32 rows on Intel, where the count of arithmetic instructions binds. 0.97 to 1.02 on Zen 3, probably because of its additional loads and stores. I built it before I had measured on a Zen 3. At 12 rows a prototype gave 0.96 to 1.02. Sums of 8-bit values do not fit a byte |
| The same with the input's seven operands computed in advance | 1.09 to 1.12 with buffers in the cache. They rarely are, and then it gave 1.03 to 1.07, with 2.75 times the input's memory |
| Packing into the buffer of the last finished input | 1.5 times the packing rate in the harness, and none in the station, where the other lane evicts it |
| Prefetching the source rows or the outputs; prefetch distances of 16 to 160 steps; longer blocks of columns | 0.82 to 1.02 |
| Non-temporal prefetches of the shard | No gain on Zen 3, and 0.5 to 0.9 on Intel |

## The owner

In the answers' part of a burst on the Intel machine, attention took 10% of an owner's core, and all other arithmetic about as much. None of the latter's functions had more than 1.3%.
The narrow attention products take about 110 µs for a row at 930 positions, against 94 µs by their instruction count. Longer runs of 16-bit sums would save an estimated 3% of attention, so nothing was changed.
