# A repeated `codedlm upgrade` ended the drain while neither version had enough devices

**Found by** an independent tester of upgrades and model changes (a model).

**How it showed.** The command was interrupted with 5 of 14 devices upgraded. The second run upgraded the last coordinator, resumed the
station, and took the devices one at a time. The waiting requests were refused, and it exited with 0.

**Cause.** The command ended all drains after every coordinator, and took a paused coordinator and devices of the other protocol as safe to
restart.

**Fix.** While no coordinator serves, no restart counts as safe, so the command drains the station and takes the devices first. It ends that
drain only when a coordinator serves or no board is left, and keeps one that the operator started before the upgrade. A failed `drain`
undoes only its own drain.

**Cost.** After a failed upgrade without a serving version, the station stays drained for up to 30 minutes. The command says so.

**Tests.** `tests/maintenance/test_upgrade_order.py`, against a mock station, and `test_failed_station_drain_ends_no_other_drain`.
