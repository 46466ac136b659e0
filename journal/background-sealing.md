# Keeping the cache's work out of the passes

## Problem

With merged lanes, an owner that is late delays the other two. An owner with one core did these in one piece, on `13b`. The times are from `cache_benchmark` and `coding_benchmark` on a busy Zen 5 core with warm caches.

| Work | How often | In one piece | Now |
|---|---|---|---|
| Sealing a block | Every 64 tokens; up to 6 in a prompt's pass | 16 ms, at the end of the pass | 55 tasks of at most 0.4 ms, behind each layer's attention |
| Encoding one missing share | For each block, during a rebuild | 2.3 ms | 41 tasks |
| Updating 9 standbys | After every pass | 0.3 ms, and 760 kB ahead of the next round on the link | One session at a time, at 40 MB/s |
| A block's metadata for a standby | With each block; 560 blocks after a failover | As many as the link's queue took | One at a time, at the same rate |
| Attention of one group of rows | In every layer | 0.5 ms for each row at 4,000 positions | Up to one task for each KV head |
| Zeroing a new open block | Every 64 tokens, on owner and standby | 5 MB of page faults | Not zeroed |
| Serializing a tail of 32 positions | Once for each request | 1 ms, and 0.7 ms on each peer | Unchanged |

Sealing is 0.25 ms for each token, about 1% of an owner's time, so it was cut into pieces and not made faster.

## Where to seal

| Option | Assessment |
|---|---|
| After the commit, with blocks that are resident but not sealed yet | The storage name depends on the seal. Standbys, prefix queries, eviction and the helpers of a spread prompt would all have to wait in a new state. Not built |
| **Within the pass, one layer behind attention** | The commit stays atomic. Whatever the tasks have not done, the end of the pass does |

The partial seal now waits in memory for a whole pass, so its parts have checksums, which the last step verifies.

## What went wrong

- **A block was evicted in the middle of a pass.** The pass had cut a prompt's 15 rows into 15 groups, because all blocks were resident at its start. Each group then ran its own two rounds in each layer, in turn, and an answer in the
  same pass waited 222 ms instead of 35. One of 1,020 simulator seeds found it. Such a chunk now keeps its blocks until the pass ends.
- **That made a test's prompts faster than two ticks,** which exposed that a failed owner's last reservation could be forgotten. My first fix, to record it on arrival, changed nothing: an older
  load that a third coordinator relayed then overwrote it.
- **The narrow default never reached the command line.** CLI11 resets a flag's variable when the flag is absent. Two models that should have differed had one digest, and the station tests had passed on 8-bit caches.
