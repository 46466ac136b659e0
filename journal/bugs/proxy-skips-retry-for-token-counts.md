# The proxy did not retry token counts and the list of models

- **Found by.** An independent tester of the clients (a model), at 0813c3b3.
- **How it showed.** During an outage of 3 s a chat waited and succeeded, while `count_tokens` got 503 at once, also with a ready peer.
- **Cause.** Only submissions, streams and batches had a retry time.
- **Fix.** Every call that any station can answer waits and moves as a submission does.
- **Cost.** These calls fail only after the retry time.
- **Test.** `test_token_count_is_retried`.
