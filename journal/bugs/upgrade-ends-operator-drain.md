# `upgrade` and `station update --all-at-once` silently ended the operator's drain of the station

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After `drain --station`, either command ended the drain, even with no board to change.

**Cause.** `upgrade` took any drain for that of an interrupted run once coordinator 0 had the new version. The update always resumed the station.

**Fix.** `upgrade` adopts a drain only if it has a node left to upgrade, and says so. The update records whether the station was drained before
its first run, and then renews the drain instead of ending it.

**Cost.** The store does not say who started a drain. So `upgrade` still ends the operator's drain of a partly upgraded station, and after an
interruption in its last step it asks for `codedlm resume`. The drains of coordinators have [their own fix](command-ends-operator-drain.md).

**Tests.** `test_upgrade_without_an_outdated_node_ends_no_drain` and `test_removed_coordinator_stops_and_the_drain_of_the_operator_remains`.
`test_upgrade_keeps_the_operators_drain_of_a_partly_upgraded_station` is expected to fail.
