# An exhausted commit budget delayed an answer's last token by seconds.

An independent tester of the core (a model) used the budget up, and then asked for 1,500 tokens with log probabilities. The last was
streamed 6 s after it was computed.

**Cause.** The last token lifted the delay for one commit, which takes at most three token records of a job.

**Fix.** No delay applies while any first or last token is uncommitted, also after a failed commit, and such jobs go first.

**Cost.** The remaining records of a finished answer are committed without a pause.

**Tests.** `RequestLogTest.ExhaustedCommitBudgetDoesNotDelayTheLastOfManyTokenRecords`.
