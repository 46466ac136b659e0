# After `codedlm enroll`, a failed `station update` rolled back to the same faulty configuration

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** The operator edited `station.toml`, ran `enroll` for the manual hosts, and then updated the boards. The edit stopped
the devices, the rollback installed it again, and the station stayed paused. The checks for a change of n, k or f were skipped too.

**Cause.** The command read the former state from `coordinator-0/`, which `enroll` had overwritten.

**Fix.** If no coordinator's board has the files of that directory, the command takes the former `station.toml` from a coordinator, as
for a [restored backup](stale-directory-restores-api-key.md).

**Cost.** If no coordinator answers or reports its file, a rollback still has only the directory's.

**Test.** `test_update_compares_station_toml_with_the_boards` in `tests/boards/test_update_record.py`.
