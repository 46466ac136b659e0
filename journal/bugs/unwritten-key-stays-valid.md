# `key create` onto a full disk left a valid key that nobody had

- **Found by.** The [earlier fix](key-output-error-ignored.md) admitted it.
- **How it showed.** The command failed, and its repetition was refused because the user had a key.
- **Cause.** The key is committed before it can be written.
- **Fix.** The command revokes a key that it could not write. A member's key needs no such step, because `key export` writes it again.
- **Cost.** None.
- **Test.** `test_key_that_cannot_be_written_is_revoked` in `tests/cli/test_command_line.py`.
