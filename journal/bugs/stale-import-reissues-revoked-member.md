# An import from a restored backup gave a revoked member a new key

- **Found by.** An independent tester of the fleet (a model).
- **How it showed.** `key import` created keys for 2 of 2 names, although a reachable station had one's revocation and the other's
  key.
- **Cause.** The command read only the local registry, and synchronized afterwards.
- **Fix.** `key import` and `key create` synchronize first.
- **Cost.** One more exchange, which waits for unreachable stations before the keys are printed.
- **Test.** `tests/cooperative/test_member_keys.py`, `test_directory_from_a_backup_issues_no_key_for_a_known_name`.
