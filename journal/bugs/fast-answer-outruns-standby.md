# A fast answer replaces its standby's open block before commits count as delayed

- **Found by.** Simulator seed 5,001,002,787 at 8bf5a2f8, one of 3,000 with a sick coordinator. Later commits give that seed another schedule, and it passes.
- **How it showed.** A token gap of 3.7 s after the owner's store member was paused. The demotion and the move took 2.0 s, and the new owner then recomputed 60 positions, its whole open block, in 1.7 s.
- **Cause.** The committed tokens ended four positions before the end of a block. An owner stops replacing the standby's open block once its commits are delayed, but it learns that after 0.1 to 0.2 s, and a simulated token takes about 40 ms.
  The log does not show the standby's state, so this is inferred from the counts; the test below shows the effect.
- **Fix.** The request log tells the engine in which block each job's committed tokens end, and the owner sends no open block beyond it. The guess from the commits' delay is deleted.
- **Cost.** If the owner fails between that commit and the next update of its standby, the takeover recomputes one commit's tokens.
- **Rejected.** A second open block on the standby would double that memory. Holding back every new open block for 0.2 s would make ordinary takeovers of fast answers recompute.
- **Tests.** `EngineStandbyTest.FastAnswerReplacesTheOpenBlockOnlyAfterItsTokensAreCommitted`, `CommitReleasesTheNextOpenBlock` and `DemotionTest.GeneratorLearnsOnlyOfCommittedBlocks`.
