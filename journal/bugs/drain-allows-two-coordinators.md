# `drain` called two paused coordinators safe to restart at once

**Found by** an independent tester of upgrades and model changes (a model).

**How it showed.** With five devices down, the drains of coordinators 0 and 1 both succeeded. Restarting both would have stopped the store.

**Cause.** The command recognized a drain by the `reason` of a state, which a pause or another model replaces.

**Fix.** Each coordinator in `/v1/status` has `is_drained`, and a drain sends a heartbeat at once.

**Cost.** None. A station without an upgraded coordinator still reports only the reason.

**Tests.** `test_only_one_coordinator_of_a_paused_station_is_safe_to_restart`.
