# The memory limits, scaled onto one machine

**The question.** Does the station refuse or stall a request that it could answer when its devices' cache is full, at a lower k, with 39 long sessions, with required audits, or on slow cards? No run showed that, and every token equalled `codedlm reference`.

## Method

3 coordinators and 11 devices ran as processes with one thread each, on five cores of a machine whose load average was over 100. Each row is one run, so the times say little.
A power cut is a kill of all nodes, which keeps unsynced writes. Except in the last row, devices 3 and 9 lied in every round, and exactly those were excluded.

The first three rows use an imported random model with the cache of `13b`, 8 KV heads of 128, but 4 layers and a hidden size of 256. The cache memory of each node is about a tenth of the default, which admits 2,460 blocks at k = 6, against 2,514 on `13b`.
The prompts are first computed once, so that all answers then run at the same time. The other rows use `13b` with 4 layers.

| Run | Load and faults | Result |
|---|---|---|
| A full device cache | 42 requests of 4,095 tokens, of which 39 fit. A coordinator dies and returns, a device is wiped, and then the power is cut | All complete, with 7,329 tokens. The largest gap is 35 s. Coordinators peak at 492 of 601 MB with etcd, and devices at 230 of 389 MB |
| A re-encoding that halves the capacity | The same requests. Five devices die, which leaves four honest ones, and a coordinator restarts | The station goes to k = 3. All complete. The largest gap is 171 s, because an owner recomputes 13 sessions in turn |
| k = 4 on slow cards | 24 requests of 4,070 tokens reserve 1,512 of 1,536 blocks. A coordinator restarts, and five devices die in a power cut. Shards then load for 240 s, and the disk cache at 1 MB/s | No refusal, although the timeout is 120 s. All complete on exactly four devices, with 6,204 tokens |
| Required audits | 12 requests of 390 tokens on 19 MB of cache memory, which admits 9. A coordinator restarts | All complete, with 840 tokens. Coordinators peak at 332 of 664 MB with etcd |
| A device's heap after a re-encoding | Five devices die, and k falls from 6 to 4, where the shards leave 2.5 MB for the cache | All 6 requests complete. Devices peak at 445 of 493 MB, with up to 286 MB of shards. Freed memory stays until the heap trimmer's threshold of 443 MB |

The audits' peak says only that the plan's fixed 645 MB are ample. It does not test gigabytes of resident blocks.

## What the runs also showed

- **Duplicates use up the disk cache's write budget.** Each coordinator may save 535 blocks in the third run. The answers went to other owners than their prompts, who saved those blocks again: the 1,605 files held only 1,145 of about 1,500 blocks.
  The others were recomputed after the power cut. [This stays](bugs/duplicates-use-write-budget.md): the second copy is the only one when the first coordinator does not return, and no owner knows whether the devices have already written a block's shares.
- **Recomputations are not balanced.** After the re-encoding and after the power cut, one coordinator had 0 to 2 requests for over 40 s, while the others had 4 to 12 each. The balancer [moves no session that is not decoding](bugs/recomputations-are-not-balanced.md).
- **The estimate of the shards holds.** For 5-bit imports of SmolLM2-360M on 11 devices, the largest slot's shards are about 1% below the plan at k = 3 to 6, and so are those of 0.5.0's import at k = 4.
  A tester had seen one slot 5.9% above its own estimate, but the capacity uses the largest slot's. No larger real model was measured.
- **On 100 Mbit/s links,** an owner's [own shares demoted it](bugs/own-shares-demote-owner.md).
