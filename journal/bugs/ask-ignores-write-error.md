# `ask` reported a cut output as complete

- **Found by.** An independent tester of the clients (a model).
- **How it showed.** On a full disk, `ask` wrote 126 of 129 bytes and exited with 0.
- **Cause.** Standard output was tested between reads of the stream, but not after the last write.
- **Fix.** `RunProgram` flushes standard output and tests its error flag for every command.
- **Cost.** None.
- **Test.** `tests/cli/test_command_line.py`, `test_command_fails_if_it_cannot_write_its_output`.
