# One batch's output mixed two models

- **Found by.** A reader of the manual (a model), at 0813c3b3.
- **How it showed.** After a model change, the remaining lines used the new model, and one output file had answers of both.
- **Cause.** A batch did not record the model of its results.
- **Fix.** It does now. The first result of another model deletes the stored ones, which no client could read yet, and the runner computes them again. A line whose stored request has the former model gets a new request.
- **Cost.** A model change repeats the work of all running batches. A batch that 0.5.0 started [has no digest](upgraded-batch-mixes-models.md).
- **Rejected.** Failing the batch at the change, which leaves its user to find the missing lines.
- **Test.** `BatchRunnerTest.ResultOfAnotherModelReplacesAllEarlierOnes`.
