# A short stall of the last former coordinator blocked the upgrade until a request was refused

**Found by** an independent tester of upgrades and model changes (a model).

**How it showed.** A constrained request waited on an upgraded coordinator. After a 2 s stall of the one of 0.2.0 it had a paused owner, and
`drain --station` waited for it until it was refused.

**Cause.** Only a live former coordinator made a request wait without an owner, and a request never lost a paused owner again.

**Fix.** A silent coordinator keeps its version for the refusal timeout. `AwaitsMaintenance` decides in one place that a request gets no
paused owner and leaves one that it has, during a drain, a model change or an upgrade.

**Cost.** If the devices fail during a drain, running answers wait for its end instead of the refusal timeout. The limit of an hour still
applies.

**Tests.** `UpgradeTest.RequestWithTheCurrentMaskGetsNoPausedOwnerDuringAStall` and `MaintenanceTest.DrainHoldsAnAnswerWhoseDevicesAreGone`.
