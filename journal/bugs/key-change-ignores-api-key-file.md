# With `api_key_file`, `station update --new-api-key` exited 0 and replaced nothing

- **Found by.** An independent tester of the operator's tools (a model).
- **How it showed.** The coordinators refused the new key, and accepted the former one.
- **Cause.** An update writes only `api-key`, and the option made the coordinators read another file.
- **Fix.** The command refuses that combination before it changes anything.
- **Cost.** None. `board approve` and `replace` still accept it, because their `--new-api-key` is required for a recovery.
- **Test.** `test_key_change_is_refused_with_another_api_key_file` in `tests/boards/test_update_key_order.py`.
