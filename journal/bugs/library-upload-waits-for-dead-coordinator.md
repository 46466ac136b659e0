# `library add` waited for a revision that only a dead coordinator had

- **Found by.** An independent tester of the documents (a model), in the code and then with a kill after the upload.
- **How it showed.** If the coordinator that received a revision failed before it had passed it on, the command polled the others until its timeout of 5 minutes.
  Separately, a coordinator whose index could not be updated, as on a full disk, went on serving removed documents.
- **Cause.** The wait for the index never repeated the upload. A failed update left the former index in use.
- **Fix.** The wait repeats the exchange. A coordinator answers searches with 503 after a failed update, so clients use another.
- **Cost.** None.
- **Test.** `test_upload_survives_a_new_disk_and_a_power_cut`, and `FormerIndexIsNotServedAfterItsUpdateHasFailed`.
