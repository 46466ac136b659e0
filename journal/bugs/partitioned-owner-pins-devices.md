# An owner that was cut off from the other coordinators kept its blocks pinned, and the others paused and refused requests.

An independent tester of the core (a model) cut an owner off from both other coordinators, but not from the devices, and cancelled its answer. New
requests then paused because the devices did not store their blocks. When the stale job could not finish, two of four were refused.

**Cause.** The majority divided the devices' memory without that owner. A device ignores [only the pins of a silent coordinator](paused-coordinator-holds-device-cache.md),
and this one still sent pings. A job stopped only when the mirror changed, which a cut-off mirror never does.

**Fix.** An owner stops its jobs when its mirror has been cut off for 3 s while it reaches a device. That precedes the end of the 5 s in which the others
reserve its part. Once the mirror is current, it starts the jobs that it still owns.

**Other attempts.** Stopping on every cut-off was rejected without being built: in an outage of the switch no device counts the pins, and running passes would be lost.

**Cost.** The survivor cannot tell a partition from the loss of both other coordinators. It then also stops after about 4.5 s, and later computes its uncommitted tokens again.

**Tests.** `CutOffOwnerTest.StopsItsJobBeforeTheOthersUseItsDeviceMemory`, `RestartsItsJobWhenTheStoreReturns` and `KeepsItsJobWhileItReachesNoDevice`.
