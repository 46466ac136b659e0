# A model change refused the answers that required an audit

- **Found by.** An independent tester of unattended operation (a model).
- **How it showed.** Answers were refused with 1,415 to 1,489 of 1,500 tokens streamed.
- **Cause.** The assigner skipped each audit of another model than the maintenance record's. That changes at the start of the switch, when all engines still have the former model. A new request that the switch or a drain held also counted as work, which stopped the idle-time audits.
- **Fix.** Audits of a former model are skipped only after the switch, which waits for the active requests. Held requests are no work.
- **Cost.** The switch takes as long as those audits.
- **Test.** `WithheldAnswerTest.ModelChangeWaitsForItsAuditBesideHeldRequests`.
