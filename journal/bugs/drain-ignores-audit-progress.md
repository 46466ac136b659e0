# A drain failed without progress while a required audit advanced

- **Found by.** An independent tester (a model), who tested the fix of [long-answer-rolls-back-update](long-answer-rolls-back-update.md).
- **How it showed.** A request with `require_audit` had a prompt of 4,000 tokens, on throttled devices. `drain --station` and `drain --coordinator` with a timeout of 5 s failed with "no progress" during its audit. The rollout of `station update` reads the same counts.
- **Cause.** A drain waits for a withheld answer, but the count of tokens skipped finished requests. The store has no progress of a replay that is still in its prompt.
- **Fix.** Each heartbeat has the number of tokens that the sender's open replays have computed. While a finished answer waits for its audit, their sum is part of `running_tokens`, and of `awaited_tokens` for the coordinators with its readers. All replays count, because an audit can wait behind others.
- **Cost.** One field in the heartbeat.
- **During an upgrade.** A coordinator of 0.5.0 sends neither that field nor the tokens that a drain waits for, so a long answer or audit failed `upgrade`. Below cluster version 6, the command counts all coordinators' tokens, and a pending audit unless the station is paused. A drain that is stuck beside other work then has no timeout. The test is `test_work_of_a_legacy_coordinator_is_progress_of_a_drain`.
- **Rejected.** Listing replays among the prefilling jobs, which the balancer and the estimates of speed read.
- **Test.** `WithheldAnswerTest.DrainsCountTheReplayedTokensAsProgress` and `EngineReplayTest.StatusCountsTheTokensOfOpenReplays`.
