# An answer that outlasts the timeout rolls back a valid update

- **Found by.** An independent tester of the store (a model).
- **How it shows.** Tokens flow and no node has a fault, but the station rolls back with "no progress". At the default of 300 s, `13b` needs about 1,300 tokens
  for that.
- **Cause.** A drain's progress is its count of requests and clients, not their tokens.
- **Still open.** Only the draining coordinator knows what its clients receive, so the rollout's record needs a further counter. The station's tokens as a whole
  would hide a stuck drain. A higher `--timeout-seconds` avoids it.
- **Test.** `test_answer_that_outlasts_the_timeout_causes_no_rollback` in `tests/boards/test_maintenance_waits.py` is expected to fail.
