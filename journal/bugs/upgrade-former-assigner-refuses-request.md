# A coordinator of 0.2.0 refused a constrained request that waited for the upgrade

**Found by** an independent tester of upgrades and model changes (a model).

**How it showed.** The only upgraded coordinator stalled for 2 s. One of 0.2.0 became the assigner, and refused the request at once. It also
answered 410 for the live request.

**Cause.** Version 0.2.0 cannot read the request's `mask_version`, sees a model that nobody has, and runs its own refusal clock.

**Fix.** The released program cannot be changed, so upgraded coordinators acknowledge no such request while one of 0.2.0 can become the
assigner. To become that, it must hear another voter, and none with a lower id may claim the role. Once coordinators 0 and 1 are upgraded,
they always claim it in the field that earlier versions read, and tell each other the truth in a new one. From then on they acknowledge such
requests. The proxy and `ask` accept an earlier version's 410 only from all coordinators.

**Failed attempt.** The first fix answered 503 until the last coordinator of 0.2.0 was upgraded. From its drain on, and so during the whole
upgrade of the devices, no coordinator accepted a constrained request, although a drained station promises to.

**Cost.** Upgraded coordinators answer such requests with 503 until coordinator 1 is upgraded, while the former ones accept them. After that, a
client that resumes such a request at the last former coordinator gets 410 there, and must try another. That coordinator assigns nothing
even if neither upgraded one can.

**Tests.** `UpgradeFromFirstMaskTest.RequestThatACoordinatorCannotDecodeIsNotAcknowledged`, `UpgradeTest.LastFormerVoterNeverBecomesTheAssigner`,
and `test_status_410_is_final_only_from_all_coordinators`.
