# Batch lines at a peer got a paused station's question refused

- **Found by.** An independent tester of the fleet (a model).
- **How it showed.** The lines filled the peer's `max_hosting_job_count`, and the question got no token until its timeout.
- **Cause.** Hosted background jobs take the same slots as others, and nothing took one back.
- **Fix.** A paused station takes back one of its own background jobs for each question that lacks a slot.
- **Second fix.** The lines of a third station still kept a question out: on three real stations it was refused after its 30 s. An offer now also has the limits that apply if the host returns other stations' background jobs.
  A paused station sends the questions that found no free slot within those limits, and the host returns its newest such jobs after it has accepted one. The same question then had its 5 tokens after 2 s.
- **Not chosen.** Announcing a demand in the paused station's offer. Every host would return a job for one question, also for a question that it cannot run.
- **Cost.** The recalled job may compute its cache again. After a preemption, the third station sends that host no job for 2 s. A host of 0.5.0 offers no preemption.
- **Test.** `FullPeersTest.QuestionTakesTheSlotOfItsStationsBackgroundJob`, `QuestionsPreemptTheBackgroundJobsOfAnotherStation`, `BackgroundJobPreemptsNoJob` and `QuestionPreemptsNoForegroundJob`.
