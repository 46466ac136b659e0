# Batch lines at a peer got a paused station's question refused

- **Found by.** An independent tester of the fleet (a model).
- **How it showed.** The lines filled the peer's `max_hosting_job_count`, and the question got no token until its timeout.
- **Cause.** Hosted background jobs take the same slots as others, and nothing took one back.
- **Fix.** A paused station takes back one of its own background jobs for each question that lacks a slot. The lines of a third station still keep a question out. That is open: an offer has one job limit, and would need one for each priority. It was not built.
- **Cost.** The recalled job may compute its cache again.
- **Test.** `FullPeersTest.QuestionTakesTheSlotOfItsStationsBackgroundJob` and `KnownIssueBackgroundJobsOfAnotherStationKeepAQuestionOut`.
