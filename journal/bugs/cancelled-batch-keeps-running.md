# A cancelled batch's requests kept running

- **Found by.** An independent tester of clients' histories (a model).
- **How it showed.** 45 s after the cancellation, 121 of 150 lines were still `running`, and the next batch had no result.
- **Cause.** [A withheld answer was in no list of active requests](../withheld-answers.md). Most open lines of a batch are in that state.
- **Fix.** The runner's loop over the active requests now finds them, and their cancellation ends their audits.
- **Cost.** None.
- **Test.** `WithheldAnswerTest.IsListedAsActiveAndRetainedFromItsRelease` and `test_cancelled_batch_cancels_the_lines_that_await_their_audits`.
