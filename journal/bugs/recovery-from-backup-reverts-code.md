# The recovery of two coordinators from a backup gave the spares a former n, k and f

- **Found by.** An independent tester of the operator's tools (a model).
- **How it showed.** The backup preceded a change of k. Both approvals exited 0, the devices took the spares' former code, and the remaining
  coordinator stayed paused.
- **Cause.** Without the store, the spares get the directory's files, and only [their key](storeless-approval-restores-api-key.md) was compared
  with the station's. `replace --coordinator` had the same gap.
- **Fix.** Both commands fail if the coordinator that answers has another n, k or f, and name its values.
- **Rejected.** Comparing the whole `station.toml`: the remaining coordinator may have missed an update of the options, and version 0.3.0 does not
  report the file. A change of the code needs every coordinator.
- **Cost.** After `enroll` with a new code, `replace --coordinator` fails while the coordinators run with the former one. A spare still gets the
  directory's options until the next `station update`.
- **Test.** `tests/boards/test_outdated_directory.py`, `test_directory_with_another_code_gives_no_coordinator_its_files`.
