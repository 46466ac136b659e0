# With `api_key_file`, `station update --new-api-key` exited 0 and replaced nothing

- **Found by.** An independent tester of the operator's tools (a model).
- **How it showed.** The coordinators refused the new key, and accepted the former one.
- **Cause.** An update writes only `api-key`, and the option made the coordinators read another file.
- **Fix.** The command refuses that combination before it changes anything. So do `board approve` and `replace`, which the first fix left out.
- **Cost.** A recovery without any coordinator first needs the option removed.
- **Tests.** The two `*_with_another_api_key_file` tests in `tests/boards/test_update_key_order.py`.
