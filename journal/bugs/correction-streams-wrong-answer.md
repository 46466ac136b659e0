# The correction of a failed audit streamed a wrong answer

- **Found by.** An independent tester of clients' histories (a model).
- **How it showed.** A coordinator miscomputed a prompt that all three had computed, so nobody was blamed. The request that the error called "the right answer" went to the same coordinator, and streamed 20 wrong tokens with a normal end.
- **Cause.** A correction copied `is_required` from the failed request, so by default it was streamed before its audit.
- **Fix.** A correction always requires its audit. If it fails, its stream ends with `audit_failed` after the confirmed tokens, and names the next correction. A correction also no longer prefers the peer station that has the failed answer's cache.
- **Cost.** A correction's replays run beside other answers, and it is refused if two coordinators cannot audit it in time.
- **Test.** `AuditorTest.CorrectionShowsNoTokenBeforeItsAudit`.
- **What failed.** A first version also pointed the earlier requests to the next correction. It was dropped, because a client that follows `correction` would then miss failures that `audits.failed` counts.
