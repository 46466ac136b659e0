# A request that froze its owners without ending their processes was refused only by its progress clock.

An independent tester of the core (a model) counted 36 freezes before the refusal, with a timeout of 10 s. Version 0.3.0 refused after six.

**Cause.** Since [outages counted as crashes](switch-outage-isolates-answers.md), a silence left no count once its process was heard again.
From outside, a freeze equals a pause or a lost link, which must neither isolate nor refuse a request.

**Fix.** The process can tell them apart. Before each heartbeat it reads the CPU time of its control loop. If that has grown by a whole silence timeout,
it reports a new process id, and the existing rules count a crash, also on an assigner of version 0.3.0. A stopped process, a stalled disk and a lost link use no CPU time.

**Other attempts.** A watchdog thread was rejected without being built: it would also report a loop that waits for a slow SD card, which no request causes.

**Cost.** One system call per heartbeat. A freeze with another cause counts against the coordinator's requests, as a kill does. A freeze that is imitated with
SIGSTOP is a pause, and is not counted. No real request is known that freezes a control loop, so the test sets the CPU time itself.

**Tests.** `OwnerCrashTest.RequestThatFreezesItsOwnersIsIsolatedAndRefused`, and `SilencesOfItsOwnersNeitherIsolateNorRefuseARequest` for pauses.
