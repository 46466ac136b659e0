# One voter that had missed a removal ended the removed coordinator's saved suspension

- **Found by.** An independent tester of the boards' fixes (a model).
- **How it showed.** Coordinator 3 was removed while voter 2 was off. After that voter's return, the board's `unconfigured` file was absent 8 to 10% of the time.
  After a power cut in such an interval, the board took its coordinator's address again.
- **Cause.** The reply of any voter that had the coordinator deleted the file.
- **Fix.** For a coordinator with id 3 or higher, whose station has three voters, the latest replies of two voters must have it.
- **Rejected.** The same rule for coordinators 1 and 2 would suspend them for good, because their station may have a single voter.
- **Cost.** Such a suspended coordinator starts again only when its board reaches two voters of a version after 0.3.0.
- **Test.** `test_outdated_voter_does_not_end_the_suspension` in `tests/boards/test_removed_coordinator.py`.
