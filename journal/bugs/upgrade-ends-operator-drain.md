# `upgrade` and `station update --all-at-once` silently ended the operator's drain of the station

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After `drain --station`, either command ended the drain, even with no board to change.

**Cause.** `upgrade` took any drain for that of an interrupted run once coordinator 0 had the new version. The update always resumed the station.

**Fix.** The store marks a drain that `upgrade` has started, and `drain --station` removes the mark. `upgrade` adopts only a marked drain. The update records whether the
station was drained before its first run, and then renews the drain instead of ending it.

**Wrong guess.** The first fix adopted a drain only if a node was left to upgrade. That still ended the operator's drain of a partly upgraded station, and left the
command's own after an interruption in its last step.

**Cost.** A coordinator of 0.5.0 stores no mark, so after an interruption the command then asks for `codedlm resume`. The drains of coordinators have [their own fix](command-ends-operator-drain.md).

**Tests.** `test_upgrade_keeps_the_operators_drain_of_a_partly_upgraded_station`, `test_drain_belongs_to_an_upgrade_until_the_operator_requests_it`,
`test_upgrade_without_an_outdated_node_ends_no_drain` and `test_removed_coordinator_stops_and_the_drain_of_the_operator_remains`.
