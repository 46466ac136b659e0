# A frozen tab overwrote a finished answer with its first characters

- **Found by.** An independent tester of the clients (a model).
- **How it showed.** The tab woke after the request had expired, got 404, and saved its 5 characters over 2,407.
- **Cause.** Only the user's actions raised a conversation's revision, so two tabs' copies of one answer compared as equal.
- **Fix.** Copies are also ordered by requests, completion and tokens. A tab never writes over a further copy, and takes that copy
  once either has ended, also on its return from the back-forward cache.
- **Rejected or wrong.** Tokens alone do not order them: a tab that froze before the acknowledgement submits again after the
  expiry, and its new answer can be longer.
- **Cost.** None.
- **Test.** `tests/pages/test_interrupted_turns.py`, `test_tab_that_lags_does_not_overwrite_the_saved_answer`.
