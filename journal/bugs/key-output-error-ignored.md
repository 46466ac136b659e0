# The key commands succeeded although no key was written

- **Found by.** An independent tester of the clients (a model).
- **How it showed.** `key create alice > alice.key` on a full disk left an empty file and exited with 0.
- **Cause.** The text stayed in the buffer of standard output until the process ended, and nothing checked that write.
- **Fix.** The same as for [ask-ignores-write-error](ask-ignores-write-error.md). The command now exits with 1. A station's key
  exists by then, so it must be revoked and created again.
- **Cost.** None.
- **Test.** `tests/cli/test_command_line.py`, `test_command_fails_if_it_cannot_write_its_output`.
