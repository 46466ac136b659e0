# An answer that outlasts the timeout rolls back a valid update

- **Found by.** An independent tester of the store (a model).
- **How it showed.** Tokens flowed and no node had a fault, but the station rolled back with "no progress". At the default of 300 s, `13b` needs about 1,300 tokens
  for that. `drain`, `upgrade` and `model install` failed at their timeouts for the same reason.
- **Cause.** A drain's progress was its count of requests and clients, not their tokens.
- **Fix.** The status has the computed tokens of the running requests, and for each coordinator those of the requests that it owns or that its clients read. A
  client of a queued request waits for all of them. A change of the count that a drain waits for is progress. Tokens of other answers do not hide a stuck drain.
- **Wrong guess.** This seemed to need a further counter in the rollout's record, and so a write to the store every few seconds. But each heartbeat already names the
  requests that its coordinator's clients read, so every coordinator can count for every other.
- **Cost.** The status takes one more pass over the active requests. The audit of a finished answer still counts only when it ends.
- **Tests.** `test_answer_that_outlasts_the_timeout_causes_no_rollback` in `tests/boards/test_maintenance_waits.py`,
  `test_drain_outlasts_its_timeout_while_tokens_are_computed` in `tests/maintenance/test_upgrade_order.py`,
  `MaintenanceTest.OnlyTheOwnerAndTheReaderOfAnAnswerAwaitItsTokens` and `RolloutPlannerTest.DrainReportsOnlyTheTokensThatItWaitsFor`.
