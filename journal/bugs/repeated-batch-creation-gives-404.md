# A repeated batch creation got 404 once its input was deleted

- **Found by.** An independent tester of clients' histories (a model).
- **How it showed.** The same `Idempotency-Key` and body got "there is no file", although the batch was retained.
- **Cause.** The route checked the input before it looked for the batch.
- **Fix.** It checks the input only for a new batch.
- **Cost.** None.
- **Test.** `test_repeated_creation_returns_its_batch_after_the_input_is_deleted`.
