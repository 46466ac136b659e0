# A paused leader kept a follower from the store, and a required audit timed out

- **Found by.** The simulator, in seed 4410001033 at aaf6a225. It was the only failure of 10,800 new seeds.
- **How it showed.** Coordinator 2 could send neither to coordinator 1 nor to four of six devices, which is one fault within the budget. A request with a required audit was refused:
  "no two coordinators have audited the answer in time". No token was wrong.
- **Cause.** Coordinator 2 led the store, so coordinator 1 could neither read it nor commit a report. Coordinator 2 could not compute, which left one auditor. Only an `impaired` leader
  transferred its role, and the state `paused` takes precedence over that one.
- **Fix.** A leader that has been paused for 1 s also transfers its role to a ready coordinator, if a third one lacks the store.
- **Rejected.** A transfer by every paused leader would also occur when a station starts or regains its devices, where it only delays commits.
- **Test.** `DemotionTest.PausedLeaderTransfersItsRoleOnlyIfAFollowerLacksTheStore`.
