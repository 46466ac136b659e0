# A batch with large responses stopped for a day

- **Found by.** An independent tester of the clients (a model).
- **How it showed.** A batch of 260 lines with responses over 256 KiB stopped at about 215 results, and its user's questions got 429.
- **Cause.** The request of a `response_too_large` stayed unread, so that its text could be fetched, until those filled the user's bytes.
- **Fix.** It counts as read once its error is stored.
- **Cost.** Above 32 MiB of retained requests, the size limits may delete such a text before the retention period ends. The line is then an error that the user must run again.
- **Test.** `test_response_in_several_parts_is_stored_whole_up_to_the_limit`.
- **What failed.** That test first failed once under load. The likely cause: the callback that records deliveries belonged to the run, which a tick can erase once the last results have ended the batch. It now outlives the run.
