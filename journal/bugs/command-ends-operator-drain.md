# `upgrade` and `station update` silently ended the operator's drain of a coordinator

- **Found by.** An independent reviewer of the known bugs (a model).
- **How it showed.** A coordinator that `drain` had reported as safe to switch off took requests again, after a command that did not restart it.
- **Cause.** The end of a command's own drain of the station, and each resumed rolling update, ended the drain of every coordinator.
- **Fix.** `upgrade` never drains an upgraded coordinator, so it ends only the drains of the others. An update adds a coordinator to `drained_nodes` of its record before it drains it, unless it is already drained, and ends only those drains. A resumed update first removes those that have got their files, and so restarted; an independent tester of this fix (a model) found that gap.
- **Cost.** A restart still ends a drain. `upgrade` has no record, so it treats the drain of a coordinator that it has yet to restart as its own. An update record of 0.3.0 counts every drain as its own.
- **Tests.** `test_upgrade_keeps_the_operators_drain_of_a_coordinator` in `tests/maintenance/test_upgrade_order.py`, and `tests/boards/test_update_drains.py`.
