# The manual's replay command gave other tokens for a large seed

- **Found by.** An independent tester of the clients (a model).
- **How it showed.** A seed above 2^53 was replayed with other digits.
- **Cause.** The command passed the request through `jq` 1.6, which holds numbers as doubles.
- **Fix.** The manual extracts the request with Python.
- **Cost.** None.
- **Test.** `tests/cli/test_command_line.py`, `test_documented_replay_keeps_a_large_seed`, which runs the manual's command.
