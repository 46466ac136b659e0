# A drain left one auditor in a station that requires audits

- **Found by.** An independent tester of the store (a model).
- **How it showed.** With `audit = "required"` and one coordinator in quarantine, the restart check passed for a second one, without which no answer is delivered.
- **Cause.** The check counted one coordinator that can answer as sufficient.
- **Fix.** The status has `audits.are_required`, and the check then needs two.
- **Cost.** Such a station needs `--all-at-once` for an update, and so does one with two coordinators. Coordinators of 0.5.0 do not report the setting.
- **Test.** `RestartCheckTest.RequiredAuditsNeedTwoRemainingCoordinators`.
