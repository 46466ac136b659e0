# `replace --new-api-key` changed the key before it refused another n, k or f

- **Found by.** An independent tester of the boards' fixes (a model), by reading.
- **How it showed.** The command failed, but the directory had a new key that no coordinator knew.
- **Cause.** The comparison with the remaining coordinator's code came after the change of the key.
- **Fix.** It also runs before, on the status that shows whether the store is down.
- **Cost.** None.
- **Test.** `test_directory_with_another_code_gives_no_coordinator_its_files` in `tests/boards/test_outdated_directory.py`.
