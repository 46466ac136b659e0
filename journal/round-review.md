# Review of the rounds with deferred digests

A model that had not written [the new rounds](lean-rounds.md) read them against P1 to P6 at commit d6595d2. It found no path on which a
token or a block is committed before both acceptance rules hold, and 3,000 new simulator seeds passed. The simulator flips no bit
inside a round and has no device that adapts its delay, so it had missed the following. Each was reproduced by a unit test first.

| Finding | Options | Choice |
|---|---|---|
| The input's checksum was taken after its last row. A flip in an earlier row, after the first devices had it, got a hedged device accused. A flip before that made the round repeat forever | A running checksum; or encoding the input again when it matters | The second: it also covers the copy that evidence uses, and costs a round nothing |
| Every new share makes the collector parse the earlier ones again, so a flip in a share that had matched accused its device | Fail the pass; or never accuse a share that has matched | The second. With the first, a liar could fail passes by reconnecting and sending another share |
| A late check that found no quorum kept its result. If that was damaged, the next one failed a round that had been accepted | | An accepted group keeps no result |
| With f = 2 and k up to 3, two slow devices set the median latency, and each round let them delay the next one longer | Ask 2f devices for shares; or f + 1, and take the latency when only f are pending | The second, which adds no share at k = 3. Nothing changes for the first request at k of 4 or more |
| A reply that repeated a piece was rejected after its first piece had been stored, which kept the whole payload | | Groups must ascend, so a reply is checked before anything is stored |

## Memory

The memory plan reserves 164 MB of a `13b` coordinator for its passes. The test model had the matrices of `13b` and 4 layers. It served 25
requests with prompts of up to 900 tokens, with 4 threads a node and 60 MB of resident cache, on 11 overloaded x86-64 cores. Five of the 14
devices were paused for 2.5 s in every 6.5 s, so that rounds stayed open. Each figure is the largest of three coordinators in one run.

| Measure | b24739b | d6595d2 with the fixes |
|---|---|---|
| Allocated heap, sampled every 100 ms, with the resident cache | not measured | 207 MB |
| Anonymous resident set | 290 MB | 459 MB in that run, and 696 MB in a longer one |

The difference between the rows is free heap, which `HeapTrimmer` returns once the process nears its budget. The reserve therefore stays.
It is an estimate and no bound: a lane's open rounds take up to about 12 MB, and an owner has about 8 lanes through one switch, but up to 20.

## The longest suspension

Of 14,000 further seeds at commit ea96d5c, 761901215 and 6761906993 failed. After two minutes of malformed replies, devices stayed suspended
for 96 s after their last fault, and the simulator requires recovery within 60 s. The longest suspension is now 48 s. A device that keeps
failing then costs a few hedged rounds in that time.
