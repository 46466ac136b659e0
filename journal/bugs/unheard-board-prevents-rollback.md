# A coordinator that hears no device's board prevents a rollback

- **Found by.** An independent tester of the store (a model).
- **How it shows.** TCP port 7400 of one coordinator is blocked for the devices, and an update has an option with which no device starts. Each device tries it
  and reverts, and the spec keeps the option.
- **Cause.** Any coordinator may end a rollout, and takes a board that it does not hear for one that is off.
- **Still open.** The coordinators must share what they hear, because a manually installed device also runs without a report. Undo the edit and update again.
- **Test.** `RolloutPlannerTest.KnownIssueCoordinatorThatHearsNoDeviceBoardEndsTheRollout`.
