# Beside a peer of 0.2.0, `codedlm upgrade` waited until the structured requests were refused

**Found by** an independent tester of the fixes to upgrades (a model).

**Symptom.** A station with one or two coordinators had a ready peer of 0.2.0. A structured request arrived between the last coordinator's upgrade
and the station's drain. The drain waited for it until it was refused with `paused for 25 s: 0 of 5 devices are ready`.

**Cause.** `AwaitsMaintenance` assumed that a paused coordinator with a ready peer can answer every request, but the peer lacked the mask version.
The request kept its owner, so the drain waited for the request, and the request for the devices. The fix of
[upgrade-refuses-schema-with-peer](upgrade-refuses-schema-with-peer.md) applied only while a former coordinator remained.

**Fix.** During a station's drain, a paused coordinator keeps only the requests that a peer already runs. The drain holds the others.

**Cost.** In a paused and drained station, a request that waits for room at a peer, or whose peer fails, now waits for the end of the drain.

**Not changed.** A model switch still counts any ready peer. It waits for the former model's requests, so holding them would stall it although the peer could answer them.

**Test.** `MaintenanceTest.DrainOfAPausedStationHoldsOnlyTheRequestsThatNoPeerRuns`. The whole upgrade beside a peer needs a released program, and is
not among the default tests. It passed once with one coordinator and once with two.
