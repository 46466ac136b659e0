# Other users' files failed an acknowledged batch

- **Found by.** A reader of the manual (a model), at 0813c3b3.
- **How it showed.** A batch became `failed`, and its remaining lines never ran, when uploads of other users had shrunk its user's quota.
- **Cause.** One rule covered a batch's own size and the room that all users share, and both ended the batch.
- **Fix.** A batch fails only if its own input and results exceed 16 MiB. Otherwise it waits, releases its open lines, and says so in `errors`. The oldest batch may use all free bytes, so two large ones do not wait for each other.
- **Cost.** If running batches alone fill the store, they wait until one is cancelled.
- **Test.** `BatchRunnerTest.BatchWaitsWhileOtherFilesLeaveNoRoom`.
