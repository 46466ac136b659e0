# Tests of boards timed out on a loaded machine, because they waited for starved coordinators to be `ready`

- **Found by.** Runs of the tests beside other work.
- **How it showed.** `wait_for_states` timed out after 300 s, while the station served.
- **Cause.** A coordinator that runs less than 25% of the time is `impaired`. That was true of these coordinators: with 16 tests on four cores, their logs
  had the reason 220 times in two minutes, and no other. The state lasts twice as long each time that the stalls return, up to 5 minutes, and each further stall
  restarts that time. The wait required all coordinators to be `ready` at once, so it asserted the machine's speed.
- **Fix.** The waits of the boards', the cooperative guide's and the package's tests count that one reason as `ready`. A drained, paused or recovering
  coordinator still does not count, and no timeout has changed. The backoff stays, because a throttled coordinator looks healthy once its requests have left.
- **Cost.** None. The same mistake was [in a command](accept-loss-waits-for-impaired-coordinator.md).
- **Test.** Those in `tests/boards`.
