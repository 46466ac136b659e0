# A saturated owner exceeded its memory

- **Found by.** A run of `sessions`, `rebuild` and `owner-loss` with the cache of `13b` and small matrices, on a busy machine ([long-contexts](../long-contexts.md#memory)).
- **How it showed.** With a `memory_bytes` of 3,267 MB, a coordinator and its etcd member peaked at 3,550 and 4,113 MB in two runs. After a coordinator's loss, the heap grew by about 50 MB/s while the resident blocks
  stayed constant, and then shrank again. A run with a quarter of the context stayed within its memory.
- **Cause.** By reading, and not from a heap profile. Bulk tasks ran only when no other task waited, and attention left no such moment. Each check of a late share is a bulk task that holds its whole round, beyond the limit of
  the accepted rounds. The restoration of a sketch was bulk too, and kept the priority of its first step, so the evictions that wait for it stopped while a peer's metadata kept arriving.
- **Fix.** A bulk task that has waited 100 ms precedes all others. Each step of a restoration asks again whether it is urgent.
- **After it.** One run of `sessions` and `owner-loss` peaked at 3,168 MB. The machine's load differed from that of the failing runs, so this does not prove the cause.
- **Not chosen.** A limit on the number of late checks. Alone, it would have left prompts, repairs and sketches to starve. It was [added later](late-checks-have-no-bound.md).
- **Test.** `WorkerPoolTest.OverdueBulkTaskRunsAlthoughOtherTasksNeverEnd`.
