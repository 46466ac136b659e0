# Two limits use the configured memory instead of the boards'

- **Found by.** An independent tester of the limits (a model).
- **How it showed.** With one board slightly below `device_memory_bytes`, a request with `max_tokens = -1` is acknowledged and then refused. On boards of 3.7 GB, a re-encoding for a margin alone refused a running request of 7,020 tokens.
- **Cause.** `MakeMemoryFitCheck` and `FindCodeLimits` plan with the configuration, while admission uses what the devices report.
- **Open.** No fix was built. Both need the capacity that `FitCapacityToDevices` derives from untrusted reports, for each k, and the first one needs it on the API's worker threads. Setting `device_memory_bytes` to the smallest board's budget avoids both.
- **Test.** `test_unlimited_max_tokens_shrink_to_the_memory_that_the_devices_report` is an expected failure, and `RemediationPlannerTest.KnownIssueMarginOnSmallerBoardsShortensTheLongestRequest` shows the second.
