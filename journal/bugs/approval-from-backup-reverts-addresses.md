# `board approve` from a backup restored former addresses

- **Found by.** An independent tester of the boards (a model).
- **How it showed.** With no coordinator left and a directory from before an address change, `--new-api-key` signed the former addresses into the registry and exited 0. The devices did not reach the spare, so the loss was not reported.
- **Cause.** Only `enroll` and `replace` compared the directory with the registry.
- **Fix.** An approval without the store calls `CheckAddressesAreCurrent` before it changes anything.
- **Cost.** If the registry is as old as the directory, nothing shows the change. If only the registry is outdated, the approval is refused too.
- **Test.** `test_approval_from_a_backup_keeps_the_registered_addresses` in `tests/boards/test_update_after_enroll.py`.
