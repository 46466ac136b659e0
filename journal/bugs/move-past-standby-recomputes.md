# A move past the standby recomputes the open block

- **Found by.** `test_rebuilt_shares_carry_the_sessions[wipe]`, once, at a load average of about 290.
- **How it showed.** Before the test's first fault, a lack of CPU time had demoted two coordinators at once. An answer moved after 24 tokens, and its new owner recomputed 63 positions, which is exactly its open block. The test expects none.
- **Cause.** Only the standby has an answer's open block. If it is demoted together with the owner, the answer goes to the third coordinator. The log does not name the standby, so this is inferred; the test below shows the effect.
- **Fix.** [At most one demotion takes effect](../one-demotion.md), so the standby remains a candidate. A second standby would have doubled that traffic for every answer.
- **Remaining cost.** If an owner and its standby both die or lose the store, the third coordinator still recomputes up to 63 positions.
- **Tests.** `AnswersOfTwoCoordinatorsThatLagTogetherMoveOnlyToStandbys` in `demotion_test.cc`, and `EngineCacheTest.MovePastTheStandbyRecomputesOnlyTheOpenBlock` for that bound.
