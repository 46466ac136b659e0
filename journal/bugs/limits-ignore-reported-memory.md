# Two limits use the configured memory instead of the boards'

- **Found by.** An independent tester of the limits (a model).
- **How it showed.** With one board slightly below `device_memory_bytes`, a request with `max_tokens = -1` is acknowledged and then refused. On boards of 3.7 GB, a re-encoding for a margin alone refused a running request of 7,020 tokens.
- **Cause.** `MakeMemoryFitCheck` and `FindCodeLimits` plan with the configuration, while admission uses what the devices report.
- **Fix.** The API asks the log for the capacity in the coordinators' heartbeats, with the function that decides the refusal. A flexible limit shrinks to it, and a fixed one gets 400 before any acknowledgement.
  A silent device keeps its last reported memory until the engine is replaced. Otherwise the limit rose during a small board's reboot, and its return refused the requests of that time.
  The planner fits each k's plan to the reported memory before it lowers k for a margin.
- **Found on the way.** A device that alternated its reported memory could cause a re-encoding at each change. A change now restarts its hour of presence.
- **Wrong guess.** This was left open because the check seemed to run on the API's worker threads. It runs on the control loop.
- **Fixed later.** A request that was acknowledged before a small board had first reported was [still refused](first-memory-report-refuses-request.md).
- **Cost.** A station with a small board accepts shorter requests, also while that board is off.
- **Tests.** `test_unlimited_max_tokens_shrink_to_the_memory_that_the_devices_report`, `QueueingTest.CapacityStaysLowWhileSmallBoardsReboot`, `RemediationPlannerTest.MarginOnSmallerBoardsDoesNotShortenTheLongestRequest` and `DeviceThatChangesItsReportedMemoryRaisesKOnlyAfterAnHour`.
  The tester's scripts now have no refusal, and the second ends at k = 5 instead of 4.
