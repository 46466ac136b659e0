# `board approve --coordinator` certified a host that the station does not use

- **Found by.** An independent tester of the operator's tools (a model).
- **How it showed.** With a backup from before an address change, or after `enroll` of an edited `host`, the command exited 0. The spare's coordinator never started, because its certificate did not list its host.
- **Cause.** While the store runs, the spare gets its configuration from the station and its certificate from the directory. Nothing compared the two.
- **Fix.** The command fails if the status has another host for that coordinator than the enrolled `station.toml`. An approval without the store and `replace` take both from the directory, so those two cannot differ.
- **Cost.** One more call of `GET /v1/status`.
- **Test.** `test_approval_through_the_store_refuses_a_host_that_the_station_lacks` in `tests/boards/test_update_after_enroll.py`.
