# One user's required audits got another user's question refused

- **Found by.** An independent tester of clients' histories (a model).
- **How it showed.** Beside 95 questions about a cached document of 7,300 tokens, a question of 5 tokens got 503 after 134 s.
- **Cause.** Replays ran in their order of arrival, and the auditor's timeout counted the time behind the others.
- **Fix.** Users take turns in the passes, a user's first replay may use a reserve of memory, and the [progress clock](../withheld-answers.md#one-clock) does not count the time behind audits that advance.
- **Cost.** None for one user.
- **Test.** `EngineReplaySharingTest.UsersTakeTurns` and `WithheldAnswerTest.TimeBehindOtherAuditsIsNoStall`.
