# A coordinator of 0.2.0 refused a constrained request that waited for the upgrade

**Found by** an independent tester of upgrades and model changes (a model).

**How it showed.** The only upgraded coordinator stalled for 2 s. One of 0.2.0 became the assigner, and refused the request at once. It also
answered 410 for the live request.

**Cause.** Version 0.2.0 cannot read the request's `mask_version`, sees a model that nobody has, and runs its own refusal clock.

**Fix.** The released program cannot be changed, so upgraded coordinators no longer acknowledge a request that one of 0.2.0 cannot read.

**Cost.** From the drain of the last coordinator of 0.2.0 until its upgrade, which includes that of the devices, every new constrained
request gets 503. Version 0.3.0 can read such requests, so an upgrade from it has no such gap.

**Tests.** `UpgradeFromFirstMaskTest.RequestThatACoordinatorCannotDecodeIsNotAcknowledged`.
