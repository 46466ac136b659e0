# A coordinator that `station update` had removed kept serving the store to a replaced key

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** The fourth `[[coordinators]]` table was deleted in an update with `--new-api-key`. The command exited 0, and the former key
read a later request from the fourth board.

**Cause.** The update looked only at the nodes of the new `station.toml`, and the other coordinators let a node that is not configured run.

**Fix.** They now [suspend](stale-replacement-erases-store.md) such a coordinator, also if its board returns later. The update waits until it no longer
answers, and otherwise fails. Erasing it was rejected, because a rollback needs it, and a coordinator with an outdated configuration gives the same reply.

That suspension at first ended with a reboot, or after 15 s without a reply. The board now saves a voter's reply in the file `unconfigured`, and
starts the coordinator only after the reply of a voter that has it in its configuration.

**Cost.** The board keeps its secrets until it gets a new image. A coordinator that is added again starts only when a voter of version 0.4.0 has the store.
A board that was off during the removal runs its coordinator until the first reply, as part of the
[known issue of a missed key change](readded-coordinator-accepts-replaced-key.md).

**Tests.** `test_removed_coordinator_stops_and_the_drain_of_the_operator_remains` and `test_removed_coordinator_stays_suspended_after_a_reboot_without_voters`.
