# Cancelling a model change refused the requests that waited for it

**Found by** an independent tester of upgrades and model changes (a model).

**How it showed.** The operator installed the former model during a switch. The devices needed longer than the refusal timeout for the
cancelled model's shards, and its requests were refused.

**Cause.** A switch held only the requests of the latest model.

**Fix.** During a switch, any request without a token waits without an owner while no coordinator can answer it.

**Other options.** Delaying the second change until the first has ended would make a model that cannot run impossible to cancel.

**Cost.** If the cancelled model can never answer, its requests delay the way back until they are cancelled or have waited an hour.

**Tests.** `MaintenanceTest.RequestOfACancelledSwitchWaitsForItsDevices`. `StartedAnswerIsRefusedDuringASwitchIfTheDevicesFail` checks the
limit.
