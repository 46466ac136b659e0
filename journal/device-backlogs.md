# Giving a prompt's tiles to the least busy devices

## The problem

While three owners computed prompts on AVX2, the devices multiplied for only 60% of the time, and a third of the rounds were hedged. The last device of a round
finished 10 to 20 ms after the median one. An owner chose devices by a relative cost, which integrates their lateness over about 50 rounds. A device's queue
integrates its load too, and two integrators in a loop oscillate: the costs of equal devices swung between 0.9 and 4.2.

I had looked for this gain earlier, on AVX-512 only, and with more lanes, other step sizes and an even split. None of them shortens the longest queue.

## Options

The method is that of [lean-rounds.md](lean-rounds.md#how-it-was-measured): settings alternate within one run, on a loaded Zen 4 host. Figures are prompt rows per second,
with a standard error of 2 to 3%. Compare within a column only.

| What the owner knows of a device's queue | AVX2, first run | Second | Third | AVX-512 |
|---|---|---|---|---|
| Nothing | 39.9 | 34.0 (just before) | 37.2 | 60.1 |
| Its true length, through shared memory, as an upper bound | 50.4 | 45.0 | | |
| A length that the device reports in each reply | | 43.2 | | |
| The tiles that it owes to this owner | | 43.5 | 43.7 | |
| **The same, times 2 to 4** | | 43.5 | 43.5 and 45.2 | 64.2 |
| The same with 256 rows in 6 lanes | | | | 64.6 |

The owner's own count is as good as a report. It needs no change of the protocol, and a device cannot lie about it. It gains 17 to 28% on AVX2 and 7% on AVX-512, and
the hedged rounds fall from 29% to 8% on AVX2. An AVX2 device is then busy for 91% of the time, of which 72 points are in the kernels, so little is left there.

## What did not pay for answers

An owner has one round of answers at a time, so it has no such count. These are tokens/s for 25 answers at 900 positions, with a standard error of 1.5 to 2.5%.

| Idea | Without | With |
|---|---|---|
| The true queue lengths | 33.8; on AVX2 26.6 | 34.0; on AVX2 28.4 |
| A cost gain of 0.06 in place of 0.02 | 34.8; on AVX2 26.6 and 25.7 | 34.5; on AVX2 29.0 and 25.8. The first gain was noise |
| The output projection in two rounds of five and three rows, so that the first overlaps the last rows' attention | 33.8 | 34.5 |
| The same for the down projection too | 33.8 | 32.8 |
| No call of the random generator for a multicast key | 33.8 | 35.2, although the call is 0.9% of the profile |
| A clamped TCP window, so that the kernel acknowledges before the owner reads | 31.7 | 32.5 |
| The split output projection, the key and the window together | 31.7 | 31.9 |
| A silence limit of at most 4 or 8 ms for prompts, in rows/s | 52.4 | 31.4 and 34.2 |

Other allocators and huge pages need whole runs, which vary by 10%. The devices' share of time in the kernels varies less, and rises with the station's speed. It was 32.1%
with glibc, 32.7% with mimalloc, and 32.5% with jemalloc in huge pages, in three runs each. None is used. glibc's `hugetlb` tunable gave 32.2%, but I found later that it
had put only 20 MB of the owner's heap in huge pages.

Cache blocks in huge pages of their own did not help either. In one full-length burst each, attention took 3.5 times as long as the rotation, with them and without. The run with them had
a token gap of 3.35 s, against 2.61 s, perhaps from the kernel's compaction.

## Holding back first tokens

In a full-length burst, 5,209 prompt rows took 98 s, while the early answers got a token every 2.1 s. Those small passes read every shard again. If no request got its
first token until all prompts were done, the burst would end an estimated 13 s sooner, of 364 s. The first user would then wait 76 s for a token in place of 13 s, so this is not built.
