# `drain` called a restart safe after which the station refused every request

**Found by** an independent tester of upgrades and model changes (a model).

**How it showed.** Another voter had less than 256 MiB free. While the drained one was down, requests got 429.

**Cause.** A new request needs two voters with free space, but the restart check and `margin.coordinators` counted only running ones.

**Fix.** Both now use the free disk that the heartbeats report. The coordinator with the full disk can itself be drained.

**Cost.** `drain`, `upgrade` and `station update` wait until that disk has space.

**Tests.** `RestartCheckTest.OtherVoterWithAFullDiskIsAnObstacle` and `StationHealthTest.VoterWithAFullDiskLeavesNoCoordinatorMargin`.
