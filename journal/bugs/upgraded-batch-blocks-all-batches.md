# A batch that 0.5.0 had accepted stopped all batches after an upgrade

- **Found by.** An independent tester of the fixes (a model), before the release of 0.6.0.
- **How it showed.** A stored line with a `metadata` member left its batch `in_progress`, and no other user's batch started.
- **Cause.** New checks of uploads also ran on stored chunks, whose errors the runner retries.
- **Fix.** The limit on padding and the list of members apply only to uploads.
- **Cost.** None known.
- **Test.** `BatchInputTest.LinesThatAnEarlierReleaseStoredStayReadable`.
