# On boards of 0.3.0, `codedlm enroll` hid a new `data_directory` from `station update --all-at-once`

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After an edit and `enroll`, the update asked for `--all-at-once`, and then started every coordinator with an empty store.

**Cause.** Coordinators up to 0.3.0 cannot report their `station.toml`. With that option the command assumed that they had the enrolled one, so
its checks saw no change.

**Fix.** The command refuses if running coordinators have other files than the directory and do not report them.

**Cost.** Such a station must be upgraded before the update. If no coordinator answers, `--new-api-key --all-at-once` still relies on the
operator's comparison, which has the cause of [an open bug](enroll-disables-update-rollback.md).

**Test.** `test_update_needs_the_station_toml_that_the_coordinators_have`.
