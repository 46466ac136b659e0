# A station's drain did not wait for required audits

- **Found by.** An independent tester of clients' histories (a model).
- **How it showed.** `drain --station` succeeded with 7 requests `running`. The devices' restart then got one refused.
- **Cause.** [A withheld answer was in no list of active requests](../withheld-answers.md).
- **Fix.** It counts as running, so the drain waits. If the devices stop during a drain or a re-encoding all the same, its clock stands still. Its stream now also reports a pause when too few coordinators can audit.
- **Cost.** A drain takes as long as those audits.
- **Test.** `WithheldAnswerTest.IsListedAsActiveAndRetainedFromItsRelease`, `ClockStopsDuringADrainOfAPausedStation` and `PauseIsReportedAndEndsInARefusal`.
