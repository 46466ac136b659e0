# A request that freezes its owners without ending their processes is refused only by its progress clock.

An independent tester of the core (a model) counted 36 freezes before the refusal, with a timeout of 10 s. Version 0.3.0 refused after six.

**Cause.** Since [outages counted as crashes](switch-outage-isolates-answers.md), a silence leaves no count once its process is heard again.

**Not fixed.** From outside, such a freeze equals a pause or a lost link, which must neither isolate nor refuse a request. Telling them apart needs a report
from the process itself of what stalled it. No such change was attempted, and no real request is known that freezes a control loop.

**Tests.** `OwnerCrashTest.KnownIssueRequestThatFreezesItsOwnersIsRefusedLate` requires the refusal, and expects it to take more than nine freezes.
