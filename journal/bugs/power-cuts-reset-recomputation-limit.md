# Repeated power cuts kept a request running that never passed its furthest position.

An independent tester of the core (a model) cut the power before each recomputation of a long prompt could finish. The request was
still running after 12 cuts.

**Cause.** The count of recomputed rows was only in memory. The furthest position was stored only after a stall, so after a restart
recomputation even looked like progress.

**Fix.** The checkpoint has the count, and is also written after each quarter of the timeout in which the request computes earlier positions.

**Cost.** One store write per 30 s of a running prompt, at the default timeout, and a new field in the assignment.

**Tests.** `ProgressClockTest.RestartsOfAllCoordinatorsDoNotRenewTheRecomputationLimit`.
