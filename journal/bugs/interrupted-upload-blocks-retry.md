# An interrupted upload made its own retry fail with 429

- **Found by.** An independent tester of clients' histories (a model).
- **How it showed.** After a coordinator's kill during an upload of 7.9 MiB, every retry exceeded the quota, and the user had no file to delete.
- **Cause.** The incomplete file counts for 10 minutes but is hidden, and a retry without an `Idempotency-Key` got a new id.
- **Fix.** Such an upload continues the user's incomplete file of the same name and content.
- **Cost.** Two equal uploads at the same time can give one file. An upload of other content still waits for the expiry if both do not fit.
- **Test.** `BatchRunnerTest.RepeatedUploadContinuesTheInterruptedOne`.
