# A rollback made the key of `api_key_file` valid again

- **Found by.** An independent tester of the store (a model).
- **How it showed.** An update removed the option and replaced the key. After its rollback, the replaced key got 200 at all coordinators, and the new key 401.
- **Cause.** A rollback restores the whole `station.toml`, and a key from a file was outside the spec's list of retired keys.
- **Fix.** A coordinator that runs with the option retires its file's key when it sees a generation without the option, also in the transaction that writes that
  generation. A retired key in the file is ignored in favor of the spec's, by coordinators and by commands with `--directory`.
- **Failed attempts.** Leaving the option out of the rollback's `station.toml` was rejected, because a board's own revert restores it too.
- **Cost.** Whoever removes the option and adds it again needs a new key in the file. The coordinator logs that.
- **Test.** `test_rollback_restores_the_option_api_key_file_but_not_its_key` in `tests/boards/test_administrator_key.py`.
