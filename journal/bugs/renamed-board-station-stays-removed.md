# `station update` did not deliver a station's new name

- **Found by.** An independent tester of the boards' fixes (a model).
- **How it showed.** After `cooperative remove`, a rename of the directory and `enroll`, the update said "Boards updated: 0." and `sync` exited 0.
  The station still refused every member's key as a removed station. Version 0.3.0 does the same.
- **Cause.** A coordinator takes its name from its `registry` file, which the digest of a node's files omits.
- **Fix.** If the registry has the station's CA under another name, each coordinator's directory gets a file `station-name`, which changes the digest.
  The boards compute that digest themselves, so a changed definition would never match on a board of an earlier version. Writing the file for every
  station was rejected, because each station's next update would restart its coordinators.
- **Cost.** The next update of a station that was renamed earlier restarts its coordinators once.
- **Test.** `test_update_delivers_a_new_name` in `tests/boards/test_update_unverified_nodes.py`.
