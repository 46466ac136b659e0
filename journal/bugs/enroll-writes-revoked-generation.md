# `enroll` in a backup wrote a revoked generation

- **Found by.** An independent tester of the store (a model).
- **How it showed.** After `replace --device`, `enroll` in an earlier copy of the directory succeeded with generation 0. Installing those files stops the device.
- **Cause.** The command compared only the spec's revision, which a replacement does not change.
- **Fix.** If the store answers, the command also compares the generation of the selected node, or of all nodes without an approved board, and names `replace`.
- **Cost.** One more call.
- **Test.** `test_enroll_in_a_backup_writes_no_revoked_generation` in `tests/boards/test_manual_hosts.py`.
