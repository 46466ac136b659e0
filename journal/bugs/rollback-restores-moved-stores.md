# A rollback started all voters with the store from before a move

- **Found by.** An independent tester of the station's spec (a model).
- **How it showed.** A rolling update moved the voters' `data_directory`, and then waited for a device without a spare. The operator repeated it with `--all-at-once`,
  and the device failed. The rollback restarted all three voters with their previous directories. The store did not run until the boards reverted at the
  timeout, and the spec then named another directory than the boards used. No write was lost in that run, but a start without devices would have used the outdated store.
- **Cause.** A later generation keeps the rollback target of an unfinished rollout, and the check of `--all-at-once` compared only the parent and the boards.
- **Fix.** It also compares the rollback target.
- **Cost.** The operator waits until the rolling update or its rollback has ended.
- **Test.** `RollbackDoesNotUndoAMoveOfAllVotersAllAtOnce` in `src/admin/update_check_test.cc`.
