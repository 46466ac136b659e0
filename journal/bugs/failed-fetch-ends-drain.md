# The drain of a coordinator that is down succeeded if it could not ask for the answers that wait for it

- **Found by.** An independent tester of the fixes to the registry and to upgrades (a model), by reading the code.
- **How it showed.** With a mock station whose `/v1/maintenance` answered 503, `drain --coordinator 2` called the restart safe. An upgrade
  would then have [ended the started answers](upgrade-ends-constrained-requests.md) of that version.
- **Cause.** A failed call counted as no waiting answer.
- **Fix.** The drain repeats the call, and fails with its error at the timeout. An earlier version's failure still counts as none,
  because it lacks that count. `station update` changes no version, so it skips the check, and can still repair a station without a store.
- **Cost.** While the store has no majority, `drain` and `upgrade` fail for a coordinator that is down. Start it without an upgrade first.
- **Test.** `test_drain_of_a_coordinator_that_is_down_fails_if_the_waiting_answers_are_unknown`.
