# A prompt waited forever for blocks that evicted each other

- **Found by.** The simulator, in seeds 460002092, 40460000892 and 7460004455 at 6df61465.
- **How it showed.** On a healed station, a request got neither a token nor a refusal in 60 s. No token was wrong.
- **Cause.** `SessionTable::AwaitResidency` holds a prompt back while its blocks seem to fit, for up to 2 s after the last progress. In the first seed, the free memory was 2,504 bytes and the missing block had 2,304.
  Loading it evicted the session's other block, of 4,096 bytes, which then also seemed to fit. Each fall from 4,096 to 2,304 missing bytes counted as progress. The waiting session does not have the turn,
  so its progress clock stood still.
- **Fix.** `non_resident_bytes` keeps its minimum during a wait, so only a new minimum extends the timeout. [The evictions themselves](blocks-evict-each-other.md) were fixed later.
- **Test.** `SimulatorTest.PromptRunsAlthoughItsBlocksNeverBecomeResidentTogether` replays the first two seeds.
