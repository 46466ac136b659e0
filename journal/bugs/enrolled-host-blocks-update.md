# `enroll` of the only coordinator's new host blocked each update

- **Found by.** An independent tester of the operator's tools (a model).
- **How it showed.** `station update --all-at-once` failed with "no coordinator answers", also after the edit was undone.
- **Cause.** The command contacted only the enrolled addresses, which no board had.
- **Fix.** If none answers, it also tries those of `station.toml`. The hosts in the boards' certificates are not tried: a backup of the cooperative from before an address change looks like an enrolled edit, and would move the station back.
- **Cost.** While the enrolled edit remains in `station.toml`, the update is still refused; the guide gives the steps. An address change of a station that does not answer takes one more connection timeout.
- **Test.** `test_update_undoes_the_enrolled_host_of_the_only_coordinator` in `tests/boards/test_update_after_enroll.py`.
