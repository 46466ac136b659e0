# A revocation by name did not cancel an idle batch

- **Found by.** An independent tester of the clients (a model), by reading.
- **How it showed.** A member's key came from a copy of the cooperative's directory, so the registry had no record of it. After `key revoke NAME`, the member's batch on a drained station stayed `in_progress`.
- **Cause.** Such a revocation names no user. The registry marked only the users that had an unfinished request, and the runner read only those marks.
- **Fix.** The runner asks the registry about the user of each active batch.
- **Cost.** One lookup for each active batch, twice a second.
- **Test.** `test_revoked_name_cancels_the_idle_batch_of_an_unlisted_key`.
