# After a boot in 1970, the newest automatic action was listed as the oldest

- **Found by.** An independent tester of the boards' environment (a model).
- **How it showed.** The status listed a second takeover before the first.
- **Cause.** The list was sorted by the boards' clocks.
- **Fix.** It is sorted by the store's revisions.
- **Cost.** A re-encoding has no revision of its own, so the clock still places it among the other actions.
- **Test.** `RemediationFormatTest.ActionsHaveTheOrderOfTheirCommitsWhateverTheClock`.
