# `station update` does not deliver a station's new name

- **Found by.** An independent tester of the boards' fixes (a model).
- **How it showed.** After `cooperative remove`, a rename of the directory and `enroll`, the update said "Boards updated: 0." and `sync` exited 0.
  The station still refused every member's key as a removed station. Version 0.3.0 does the same.
- **Cause.** A coordinator takes its name from its `registry` file, which the digest of a node's files omits.
- **Not fixed.** No fix was attempted, for lack of time. The boards compute that digest themselves, so a changed definition would never match on a
  board of an earlier version. The name would have to go into another file.
- **Workaround.** Change a coordinator option, such as `notice`, in the same update.
- **Test.** `tests/boards/test_update_unverified_nodes.py`, `test_update_delivers_a_new_name`, is expected to fail.
