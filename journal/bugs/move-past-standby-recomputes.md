# A move past the standby recomputes the open block

- **Found by.** `test_rebuilt_shares_carry_the_sessions[wipe]`, once, at a load average of about 290.
- **How it showed.** Before the test's first fault, a lack of CPU time had demoted two coordinators at once. An answer moved after 24 tokens, and its new owner recomputed 63 positions, which is exactly its open block. The test expects none.
- **Cause.** Only the standby has an answer's open block. If it is demoted together with the owner, the answer goes to the third coordinator. The log does not name the standby, so this is inferred; the test below shows the effect.
- **Open.** It costs one pass of at most 63 rows, and no token changes. The only sources of those rows are the two coordinators that are too slow to be waited for, and a second standby would double that traffic for every answer.
- **Test.** `EngineCacheTest.KnownIssueMovePastTheStandbyRecomputesTheOpenBlock`.
