# A rename succeeded although a stopped coordinator kept the removed name

- **Found by.** An independent tester of the boards (a model).
- **How it showed.** After a rename and `enroll`, `station update` said that the change did not concern the coordinator. After its return, it answered members with 401.
- **Cause.** The record of the former files was a copy of the template directory, which had `station-name` since `enroll`.
- **Fix.** The record omits that file unless a coordinator's board reports the recorded files, or all coordinators are manually installed. The first fix kept it if no coordinator's board reported, and the update then still exited 0.
- **Cost.** An update of a renamed station that discovers no coordinator's board exits 1, even if it concerns only devices.
- **Tests.** `test_rename_concerns_a_stopped_coordinator` and `test_rename_concerns_an_undiscovered_coordinator` in `tests/boards/test_update_after_enroll.py`.
