# `model install` waits for a node that cannot take the model

- **Found by.** Independent testers of the store and of the boards' environment (models).
- **How it showed.** Beside a device that cannot load its shards, the command failed at its timeout, although the new model answered. Such a device also rolled
  back updates. Beside a coordinator with a read-only card, the station never switched.
- **Cause.** The command and the station exempted only nodes that are `unavailable`. A coordinator without the store never learns of an installation. The rollout
  took `rebuilding` for serving.
- **Fix.** A coordinator without the store counts as one that is down, and copies the model when it returns. A majority must still have it. Once the station serves
  the model, the command waits for the remaining nodes only until the devices have loaded no further shard for a minute, or for half of its timeout. It then succeeds,
  and names each of them. The rollout does not wait for a device that was `rebuilding` at its release.
- **Wrong guess.** The command seemed to have to tell a stuck node from a slow one. It need not: the installation is durable by then, and the report is true of both.
- **Also found.** On an overloaded host, the last status showed the read-only coordinator as `unavailable`, and the command did not name it. It now names such nodes too
  (`test_installation_names_unavailable_nodes`).
- **Cost.** Beside such a node, the command ends a minute after the switch.
- **Tests.** `test_coordinator_with_a_read_only_card_blocks_no_model` and `test_device_that_cannot_load_its_shards_fails_no_installation` in
  `tests/boards/test_maintenance_waits.py`, and `RolloutPlannerTest.DeviceThatHadNoShardsAtItsReleaseIsNotAwaited`.
