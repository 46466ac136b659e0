# `replace --coordinator` gave the new coordinator an n, k or f that no update had applied

- **Found by.** An independent tester of the boards' fixes (a model).
- **How it showed.** `station.toml` had an edit of k that an update had refused. `replace` exited 0, and the new coordinator stayed paused.
- **Cause.** [The check of the code](recovery-from-backup-reverts-code.md) read the enrolled `station.toml`, but `replace` writes the edited one.
- **Fix.** Each command checks the file from which it makes the coordinator's files.
- **Cost.** Such an edit must be undone until the coordinator is replaced.
- **Test.** `tests/boards/test_outdated_directory.py`, `test_replacement_refuses_a_code_that_is_only_edited`.
