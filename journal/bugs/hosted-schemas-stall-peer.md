# One member's schemas stalled all coordinators of a peer station

**Found by** an independent tester of peer stations (a model).

**Symptom.** 90 requests with a schema that takes 0.15 s to compile made each coordinator of the peer stop answering for 1.0 s to 2.4 s.

**Cause.** The host validated a job by compiling its grammar on the control loop, for up to 16 jobs in a row.

**Fix.** The host checks the ranges and the mask version only. The sampler compiles the grammar in a compute task, as it always did, and ends
the answer with an error if that fails. The home station has compiled it with the same mask version before.

**Rejected.** Compiling with `RunInBackground` would have delayed the file access that shares its thread.

**Cost.** An invalid grammar from a faulty home station ends its answer, instead of being declined.

**Tests.** `FleetGeneratorTest.HostLeavesTheCompilationOfAGrammarToItsEngine`.
