# A coordinator that cannot load its engine keeps a re-encoding open

- **Found by.** An independent tester of unattended operation (a model). It came from reading the code.
- **How it showed.** In virtual time, the record still named a re-encoding long after two coordinators could answer. The health stays degraded meanwhile, and a paused request waits for an hour instead of its refusal timeout.
- **Cause.** The end of a re-encoding waited without a limit for each coordinator that has no engine.
- **Fix.** That wait ends after `board_failure_timeout_seconds`.
- **Cost.** A coordinator that loads for longer acknowledges no request until it has finished.
- **Test.** `RemediationControllerTest.CoordinatorThatNeverLoadsDoesNotProlongAReencoding`.
