# Two key changes in one directory lost the new key

- **Found by.** An independent tester of the station's spec (a model).
- **How it showed.** Two `station update --new-api-key` ran at once in one directory. In 5 of 8 rounds, one exited 0 with "The new key is in ...", but that file had
  the replaced key, and no file had the new one.
- **Cause.** Both wrote `authority/api-key.new`. The store's condition chose one digest, and the file had the other key.
- **Fix.** `station update`, `station export` and an offline key change lock `authority/`. A command from another directory that loses the race now reports a changed spec,
  and not an unknown key. `--new-api-key` also works if `authority/api-key` is missing, which used to fail.
- **Cost.** A second such command in that directory fails until the first has ended or is interrupted.
- **Test.** `test_concurrent_command_in_the_same_directory_cannot_overwrite_the_pending_key` in `tests/boards/test_administrator_key.py`.
