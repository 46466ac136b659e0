# One list of batches stalled the control loop

- **Found by.** An independent tester of the clients (a model), at 0813c3b3.
- **How it showed.** With 1,000 batches whose metadata was nested arrays, `GET /v1/batches?limit=1` took 1.2 s and 282 MB, and broke other users' streams.
- **Cause.** Every batch was formatted, with its metadata parsed, before the page was selected. A lookup by id also decoded all of the user's records.
- **Fix.** The page is selected from the ids, the metadata stays text, and a lookup reads one key.
- **Cost.** None known.
- **Test.** `test_list_of_batches_does_not_expand_their_metadata`.
