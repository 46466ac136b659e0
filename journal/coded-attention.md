# Coded, resident or replicated attention

## Problem

25 sessions of 4,000 tokens on `13b` have 8.2 GB of keys and values. Three coordinators can hold about
6 GB, and lose their part when they fail.

## The three ways

Replication is the code with k = 1: five devices hold each block whole, and three must agree. So it
was measured with the same program, as `--devices 5 -k 1 -f 2`. That replicates the weights too,
which is why each way is compared with the resident cache of its own station.

`small`, 8 sessions of 4,000 tokens, no faults, loopback, one core per node on a Zen 3 machine with
AVX2. One interval of 5 s each, so the times are rough.

| Attention | Tokens/s | ms per token | MB per token | p99 gap, s | Cache per board for the `13b` load |
|---|---|---|---|---|---|
| Resident, n = 14 | 53.8 | 18.6 | 0.69 | 0.24 | none needed |
| Coded, n = 14, k = 8 | 34.4 | 29.1 | 6.79 | 0.40 | 1.3 GB |
| Resident, n = 5 | 64.0 | 15.6 | 1.08 | 0.17 | none needed |
| Replicated, n = 5, k = 1 | 25.2 | 39.7 | 9.59 | 0.36 | 2.9 GB (computed: 5 copies over 14 boards) |

Coded attention adds 6.1 MB and 10.5 ms per token, and replicated attention 8.5 MB and 24 ms. We had
expected replication to move fewer bytes, since it asks fewer devices. With multicast the request is
sent once either way, and each replica returns every score instead of an eighth. Replication also does
not fit beside 1.15 GB of weight shards.

So blocks are always coded, and as many as fit are also resident.

## Rounds or fetches

A scores round and a values round cost bytes for every row; fetching a layer costs them once. The
switch compares the two by formula, with a fetched byte counted double for its decoding. It falls at 7
rows on `13b` and 4 on `small`. The formula assumes unicast requests, and was not tuned by measurement.

Each session has its own cache rounds. One round for the whole batch would send fewer frames, but a
hole in one session would make a device useless for all of them.

## Traffic with the narrow cache

`coding_benchmark` has one row of `13b` over 62 blocks at (14, 8), the first of them with 8 bits. Its weights imitate the presets', whose logits have a standard deviation of 5 bits. A model with
flatter attention has up to 65 bytes for each group of 64, or 165 kB. The times are the owner's on a busy Zen 5 core, and the link's are computed for a gigabit.

| Step, each on top of the previous one | Weights, kB | 8 plain replies of scores, kB | Owner, ms | Link, ms |
|---|---|---|---|---|
| 8-bit cache | 317 | 338 | 0.27 | 5.6 |
| Narrow blocks | 317 | 322 | 0.27 | 5.5 |
| Weights as bytes with a shift, or as a mask and the nonzero bytes | 58 | 322 | 0.43 | 3.2 |
| Scores in the Rice code | 58 | 262 | 0.50 | 2.7 |

I had expected narrow keys alone to save 3 bits for each score. They saved less than one, because a packed group of 512 scores spans 64 blocks, and so always had some of the first block. A fetched
layer shrank from 16.4 to 10.1 kB in a plain share, and from 22.6 to 16.3 kB in a parity share.

Eviction used to take the latest positions of all sessions, so equally long sessions all became partly coded, with two rounds each in every layer. It now empties one session before it touches the next. With
four equal sessions and room for seven eighths of them, one has cache rounds. The effect on a station's speed was not measured.

## What the first long run on `13b` found

- **Coordinators reached 4.3 GB** with a budget of 3.5 GB. The accounting was right: `malloc_stats`
  showed 2.95 GB in use, and `malloc_trim` returned 1.17 GB. Evicted 5 MB blocks leave holes that smaller
  allocations split. Trimming on a timer would fault the round buffers back in all the time, so the
  heap is trimmed only near the budget. The peak is now 3.33 GB.
- **Each owner recomputed over 3,000 tokens** when the follow-up requests arrived. Its copies as a
  standby counted as its own cached blocks and pushed those out, while the other coordinator dropped
  the same blocks. Copies now leave first, and the next run recomputed none.
- The second run planned the leader's failure for after the rebuild. The rebuild took 269 s, so the
  failure came in the run's last second and showed nothing. A third run moved it earlier, into the
  rebuild: all 25 streams continued within 2.4 s, nothing was recomputed, and no process passed 3.33 GB.
  The second run's 6,025 tokens equal the reference, and the third run's 2,525 equal the second's.

## Rebuilds beside 25 long sessions on `small`

At e3fc4c0, 25 answers with distinct prompts of 4,000 tokens decoded while devices were killed and restarted. The 17 nodes shared three
cores of a busy machine, and `resident_cache_bytes` was 170 MB, about half of each coordinator's blocks. One run:

| Phase | Duration, s | Tokens/s | Median gap, s | Largest gap, s |
|---|---|---|---|---|
| Before each of the four faults | 25 to 45 | 13.0 to 14.8 | 1.7 to 1.9 | 2.3 to 3.2 |
| One device reboots | 49 | 11.6 | 2.1 | 2.8 |
| One is wiped | 51 | 10.3 | 2.4 | 3.4 |
| Two reboot | 65 | 9.9 | 2.4 | 4.0 |
| Two are wiped | 88 | 7.8 | 2.6 | 7.7 |
| After the last rebuild | 25 | 6.6 | 3.5 | 4.4 |

Every answer got at least 19 tokens during each rebuild. 9,525 shares were rebuilt, and no token was recomputed. The answers then continued on
ten devices, six of them rebuilt, and all 25 equal the reference. The slowdown in the last two rows outlasted the rebuild. Other work on the
machine is the likely cause, because a second run on eight cores did not repeat it. Its largest gap was 2.2 s during the rebuilds, and 2.9 s outside them.
