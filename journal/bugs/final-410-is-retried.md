# The proxy and `ask` retried a final 410 while one URL failed

- **Found by.** An independent tester of the fixes to the registry and to upgrades (a model).
- **How it showed.** A call for an answer whose model is gone took the whole retry time, and could end with the other URL's error.
- **Cause.** Since [the fix for upgrades](upgrade-former-assigner-refuses-request.md), a 410 counted only if all URLs gave it in a row.
- **Fix.** A coordinator of this version answers 410 only after all have reported that the model is gone, so it adds `x-should-retry: false`,
  which ends the call. Accepting any 410 after one pass over the URLs would have ended a live request while the upgraded coordinator restarts.
- **Cost.** The 410 of an earlier version is still retried while another URL fails, because it may be for a live request.
- **Tests.** `test_final_410_is_not_retried_beside_a_failing_coordinator` and `test_answer_of_another_model_is_an_explicit_error`.
