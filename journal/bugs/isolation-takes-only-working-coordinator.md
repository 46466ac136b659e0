# A request was refused on a paused coordinator while an isolated request had the only working one.

An independent tester of the core (a model) cut two coordinators off from the devices, and restarted the third three times. Another
user's question was then refused with "0 of 4 devices are ready".

**Cause.** Without the reserved owner, the candidates fell back to the paused coordinators, where the progress clock runs.

**Fix.** Such a request waits in the queue, unless a paused coordinator can delegate it to a peer station.

**Cost.** None.

**Tests.** `OwnerCrashTest.RequestWaitsInTheQueueWhileTheOnlyWorkingOwnerIsolatesAnother`.
