# `model install` waits for a node that cannot take the model

- **Found by.** Independent testers of the store and of the boards' environment (models).
- **How it shows.** Beside a device that cannot load its shards, or a coordinator with a read-only card, the command fails at its timeout, even if the new model
  answers. Such a device also rolled back updates.
- **Cause.** The command exempts only nodes that are `unavailable`, and the rollout took `rebuilding` for serving.
- **Fix.** The rollout no longer waits for a device that was `rebuilding` at its release.
- **Still open.** The command cannot tell a stuck node from a slow one. Switch that board off, and run it again.
- **Test.** `RolloutPlannerTest.DeviceThatHadNoShardsAtItsReleaseIsNotAwaited`. `test_coordinator_with_a_read_only_card_blocks_no_model` in
  `tests/boards/test_maintenance_waits.py` is expected to fail.
