# A failed `model install` changed the model later by itself

**Found by** an independent tester of upgrades and model changes (a model).

**How it showed.** The command failed because coordinator 2 lacked space. When that coordinator was down for 2 s, the station switched. Its
`/healthz` was then 200 without the model.

**Cause.** The failure was only in that coordinator's reports, and a coordinator that is down does not delay a switch.

**Fix.** The maintenance record stores the error, which blocks the switch until the next installation. The command fails only once it is
stored. `/healthz` compares the coordinator's model with the record.

**Cost.** A new field of the record, which earlier versions ignore. An installation no longer completes by itself after a transient failure.

**Tests.** `test_failed_installation_does_not_continue_by_itself` and `ApiHandlerTest.CoordinatorWithoutTheInstalledModelIsNotReady`.
