# Blocks of one session evicted each other in a circle

- **Found by.** The simulator. [The first fix](residency-wait-never-ends.md) only bounded a prompt's wait.
- **How it showed.** With a nearly full resident budget, the same blocks were fetched again and again.
- **Cause.** The free memory counted every sketch of a session's resident blocks as trimmed, but a sketch is kept for 5 s after its last use. A load therefore exceeded the budget and evicted a block, and that eviction renewed the 5 s.
- **Fix.** A sketch counts as free memory only once it can be trimmed.
- **Cost.** Such a block becomes resident up to 5 s later.
- **Test.** `EngineSketchTest.LoadedBlockEvictsNoOtherBlockOfItsSession`. The earlier bound on the wait remains as a guard, but no mutation checks it any more.
