# `enroll` refused a current directory that lacked the files of coordinator 0

- **Found by.** An independent tester of the fixes to the operator's tools (a model).
- **How it showed.** While one coordinator had missed a key change, `enroll` would not restore `coordinator-0/`, and asked for the current copy of the directory.
- **Cause.** The [probe without those files](storeless-approval-restores-api-key.md) did not try the earlier keys of the unfinished update.
- **Fix.** Both probes take those keys from the update's record.
- **Cost.** None.
- **Test.** `test_enroll_restores_coordinator_0_beside_one_that_missed_a_key_change`.
