# The logits of an audit were outside the memory plan

- **Found by.** An independent tester of the engine (a model).
- **How it showed.** With a vocabulary of 262,144 tokens, an audit raised a coordinator's peak memory by 215 MB. With a full resident cache, that would exceed `memory_bytes`.
- **Cause.** Each of a replay's 64 rows has logits, but the plan counted one row for each session.
- **Fix.** A running pass counts all its rows against the resident budget, and has fewer rows if they would take more than an eighth of the cache memory.
- **Cost.** With a large vocabulary and little memory, an audit needs more passes.
- **Test.** `EngineReplayTest.LogitsOfAPassFitTheCacheMemory`.
