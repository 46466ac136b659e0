# Automatic actions of the same second were listed in the wrong order

**Found by** a full test run, in which `test_spares_take_over_a_device_and_only_a_secured_one_a_coordinator` saw the exclusion of device 1 before the takeover of device 0.
The test starts the liar only after that takeover.

**Cause.** `GET /v1/status` sorted the actions by their time in whole seconds, and a tie put exclusions first. On a fast machine both fell into one second.
A probation that failed at once was therefore also listed after the exclusion that ended it.

**Fix.** The store's revision decides a tie. Re-encodings share one key and have no revision of their own, so they stay last within their second. The cluster test is unchanged.

**Cost.** One key lookup for each action in a status response.

**Test.** `RemediationFormatTest.ActionsOfOneSecondHaveTheOrderOfTheirCommits`.
