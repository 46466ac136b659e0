# Crashes with another cause refuse a request

- **Found by.** An independent tester of crash reports (a model).
- **How it showed.** f9d0f9f turned the restarts of several tests into kills. With crash reports instead, `RandomKillsRefuseNoRequest` refused 1 of 9 requests in 50 crashes, 4 s apart, and
  `KillsThatFollowARequestAndContinueWithoutItRefuseNoRequest` refused its request. Version 0.4.0 passed both. No real station has shown it.
- **Cause.** A report names the running requests, not the cause. The control loop also serves HTTP, so a defect there blames them too. An isolated request is refused once two
  coordinators have crashed with it alone before its probation has ended.
- **Fix for the API.** A crash inside an HTTP handler or a task of the `UserScheduler` writes no report. A request whose delivery crashes such a task therefore goes unblamed.
- **Fix for other causes.** The refusal now waits for a control period of 30 s, in which the request runs nowhere. Each process lists such requests in its crash report, unless it runs a request that may explain
  the crash: one that is isolated, or has passed no probation. A report that lists one discounts that coordinator's crashes. No stored format has changed.
- **Options.** Version 0.4.0 also held the request back, but inferred the other crashes from restarts, which [hid fatal requests](store-outages-hide-fatal-request.md). Discounting for any crash without the request would let
  two fatal requests clear each other, and would clear one that crashes all coordinators. A discounted coordinator needs twice as many crashes each time, so unrelated crashes rarely end on a control period.
- **A regression.** At first only an isolated request explained a crash. An independent tester (a model) submitted fatal requests 25 s apart, and the first three crashes of each discounted those of all earlier ones:
  85 crashes for six requests, and no refusal until they stopped arriving. `FatalRequestsThatArriveDuringAControlPeriodDoNotDelayItsRefusal` covers that.
  Four such requests now cost 20 crashes instead of 37. Their refusals still came together, 38 s after the last arrival, probably because each restart of the assigner starts the 30 s again.
- **Cost.** A fatal request is refused 30 s later, and no answer is balanced meanwhile.
- **Measured.** With 100 seeds each, the crashes that follow a request refused it in none, and 50 random crashes refused a request in one. Crashes that stop during a control period look exactly like those of a fatal request.
- **Tests.** `CrashReportFilesTest.CrashOfAnApiTaskLeavesNoReport`, `OwnerCrashTest.RandomCrashesRefuseNoRequest` and `CrashesThatFollowARequestAndContinueWithoutItRefuseNoRequest`. `KnownIssueCrashesThatEndDuringAControlPeriodRefuseARequest` shows what remains.
