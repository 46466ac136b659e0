# A deleted file broke the paging of its list, and a repeated deletion

- **Found by.** An independent tester of the clients (a model), by reading. A developer (a model) reproduced both.
- **How it showed.** The SDK's loop `for file in client.files.list(limit=2)` got a 400 for `after` if it deleted the files. A batch or a file that expired between two pages would do the same.
  If the response to a deletion was lost, `codedlm proxy` repeated the call, and its client got 404.
- **Cause.** The SDKs use the last id of a page as the cursor, and a deletion left nothing of that id.
- **Fix.** A deletion leaves a tombstone with the record's position for 10 minutes of running time. A list continues after it, in a total order, and a repeated deletion succeeds. No other list has a cursor.
- **Not chosen.** Restarting the list at an unknown id repeats the files that the loop has kept. An id cannot contain its position, because an idempotency key determines it. A table in memory does not survive a power cut.
- **Cost.** About 500 bytes of the user's quota for each deletion, until the tombstone expires. A second deletion in that time gets 200 instead of 404, even if it is no retry. Coordinators of 0.5.0 ignore tombstones, and write none.
- **Tests.** `test_paging_continues_after_a_deleted_file`, `test_repeated_deletion_succeeds_at_another_coordinator`, and `BatchRunnerTest.RetentionStartsAtTheEndAndContinuesAfterARestart` for the expiry.
