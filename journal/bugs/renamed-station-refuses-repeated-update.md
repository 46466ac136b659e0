# An interrupted update of a renamed station could not be repeated

- **Found by.** An independent tester of the fixes to the boards (a model).
- **How it showed.** An update discovered only a device's board, and was killed. Its repetition discovered all boards, and refused the record as outdated.
- **Cause.** The [fix for an undiscovered coordinator](rename-skips-stopped-coordinator.md) assumed that the coordinators lacked the name file. They had it, so no recorded set of files matched theirs.
- **Fix.** If no coordinator's board reports, the record also keeps the former files with the name file, and accepts either set.
- **Cost.** One more directory in `unfinished-update/`.
- **Test.** `test_update_of_a_renamed_station_continues_once_its_coordinator_is_discovered`. Its first form killed the update before any board was changed, and passed without the fix.
