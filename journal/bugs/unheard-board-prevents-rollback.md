# A coordinator that hears no device's board prevents a rollback

- **Found by.** An independent tester of the store (a model).
- **How it showed.** TCP port 7400 of one coordinator was blocked for the devices, and an update had an option with which no device starts. Each device tried it
  and reverted, and the spec kept the option.
- **Cause.** Any coordinator could end a rollout, and took a board that it did not hear for one that is off.
- **Fix.** A coordinator that waits only for boards that it does not hear adds itself to the rollout's `settled_coordinator_ids`. It skips those boards, or ends the
  rollout, once all coordinators with the store are in that set. One that hears the boards of a step decides alone, as before. This replaces the 15 s that an
  unheard board had to pull its files elsewhere. The command takes each node's state from a coordinator that hears its board.
- **Rejected.** If only a coordinator with a complete view could decide, no rollout would end beside a manually installed device, or if each coordinator missed
  another board.
- **Cost.** Beside a board that is off, the end of a rollout takes one more write for each coordinator, and each must have run for 12 s. A coordinator of 0.5.0 still
  decides alone.
- **Tests.** `RolloutPlannerTest.CoordinatorThatHearsNoDeviceBoardPreventsNoRollback`, `RolloutEndsAlthoughNoCoordinatorHearsAllBoards` and
  `ReleasedBoardIsSkippedOnceNoCoordinatorHearsIt`.
