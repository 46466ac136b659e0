# Crashes with another cause refuse a request

- **Found by.** An independent tester of crash reports (a model).
- **How it showed.** f9d0f9f turned the restarts of several tests into kills. With crash reports instead, `RandomKillsRefuseNoRequest` refused 1 of 9 requests in 50 crashes, 4 s apart, and
  `KillsThatFollowARequestAndContinueWithoutItRefuseNoRequest` refused its request. Version 0.4.0 passed both. No real station has shown it.
- **Cause.** A report names the running requests, not the cause. The control loop also serves HTTP, so a defect there blames them too. An isolated request is refused once two
  coordinators have crashed with it alone before its probation has ended.
- **Fix for the API.** A crash inside an HTTP handler or a task of the `UserScheduler` writes no report. A request whose delivery crashes such a task therefore goes unblamed.
- **Open.** Any other defect of the control loop or the engine still blames the running requests, and so does exhausted memory. Version 0.4.0 held the request back for 10 s and subtracted the crashes of coordinators that failed without it. That inference [hid fatal requests](store-outages-hide-fatal-request.md).
  The refusal is explicit, and one faulty board does not cause it while another coordinator can run the request.
- **Tests.** `CrashReportFilesTest.CrashOfAnApiTaskLeavesNoReport` and `OwnerCrashTest.KnownIssueCrashesThatContinueWithoutARequestRefuseIt`.
