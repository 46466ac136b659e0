# Another station's batch kept a station's own user waiting for memory

**Found by** an independent tester of peer stations (a model).

**Symptom.** A paused station delegated a batch that filled its peer's memory. One question at the peer waited from 50 s to over 80 s, although
that station had no other request.

**Cause.** The assigner knows only its own station's requests, so it found room and preempted nothing. The job then waited in the engine behind
the hosted jobs.

**Fix.** Hosted jobs have only the memory that the station does not need. While a job waits for memory, the host returns its newest hosted jobs
until all the others fit. The assigner's view is then true again. [No job queues at a peer](peer-holds-job.md) any more either.

**Rejected.** Counting hosted jobs in the assigner would have kept the question in the queue instead, because it cannot preempt them.

**Cost.** A returned job recomputes its cache elsewhere. At a paused home without another peer, it can be refused.

**Tests.** `FleetGeneratorTest.OwnJobThatWaitsForMemoryDisplacesTheNewestHostedJob`.
