# `station update` refused a key that was later than the store's

- **Found by.** An independent tester of the station's spec (a model).
- **How it showed.** The only coordinator's card was restored from before a key change, or `replace --coordinator --new-api-key` ran offline and the former boards returned.
  The replaced key was valid, and `station update` in the current directory said "not the station's present key. Use the current copy of this directory".
- **Cause.** The command took every key but the store's for an outdated one.
- **Fix.** It writes the directory's key if the directory's record has that key and descends from the store's revision. The store still refuses a retired key.
- **Limit.** The replaced key is valid until that command runs, because no coordinator has the change.
- **Test.** `test_update_delivers_a_key_that_only_the_directory_has` in `tests/boards/test_administrator_key.py`.
