# Several requests that crashed their owners lowered each other's counts, and took up to 23 crashes each.

An independent tester of the core (a model) sent eight such requests 1 s apart. Version 0.3.0 refused each after five to seven crashes.

**Cause.** The [first fix for a restarting board](fatal-request-never-refused.md) lowered a waiting request's count from 3 to 2 when one of its crashed owners
failed again outside an isolation. Another fatal request's third crash was such a failure, so the two kept ending each other's isolation.

**Fix.** That rule is gone. A subtraction never ends the isolation of a request whose last owner crashed before any token.

**Cost.** An ordinary prompt whose owners fail three times before its first token stays isolated until it has run for 10 s, as in 0.3.0.

**Tests.** `OwnerCrashTest.RequestsThatBecomeFatalInTurnDoNotLowerEachOthersCounts`.
