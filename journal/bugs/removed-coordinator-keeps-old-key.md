# A coordinator that `station update` had removed kept serving the store to a replaced key

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** The fourth `[[coordinators]]` table was deleted in an update with `--new-api-key`. The command exited 0, and the former key
read a later request from the fourth board.

**Cause.** The update looked only at the nodes of the new `station.toml`, and the other coordinators let a node that is not configured run.

**Fix.** They now [suspend](stale-replacement-erases-store.md) such a coordinator, also if its board returns later. The update waits until it no longer
answers, and otherwise fails. Erasing it was rejected, because a rollback needs it, and a coordinator with an outdated configuration gives the same reply.

**Cost.** The board keeps its secrets until it gets a new image. Its coordinator runs from each boot until the first reply, and whenever no other coordinator has answered for 15 s.

**Test.** `test_removed_coordinator_stops_and_the_drain_of_the_operator_remains`.
