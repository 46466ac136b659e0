# A rename succeeded although a stopped coordinator kept the removed name

- **Found by.** An independent tester of the boards (a model).
- **How it showed.** After a rename and `enroll`, `station update` said that the change did not concern the coordinator. After its return, it answered members with 401.
- **Cause.** The record of the former files was a copy of the template directory, which had `station-name` since `enroll`.
- **Fix.** The record omits that file if coordinators' boards report, and none has the recorded files.
- **Cost.** None measured. If no coordinator's board reports, the update still assumes that they have the enrolled files.
- **Test.** `test_rename_concerns_a_stopped_coordinator` in `tests/boards/test_update_after_enroll.py`.
