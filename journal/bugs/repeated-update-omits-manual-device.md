# A repeated update succeeds although a manually installed device lacks the change

- **Found by.** An independent tester of the store (a model).
- **How it showed.** The first `station update` named the device and exited with 1. The second exited with 0, and said that the device's files are unknown.
- **Cause.** Only a board's agent reported a device's files, so the command could only compare two specs.
- **Fix.** A device reports a digest of its configuration's keys and values with its readings. If no board reports for it, `GET /v1/spec` compares that with the spec.
  A device of 0.5.0 reports none, so the command compares the two specs until it is upgraded.
- **Wrong guess.** A digest of the file's text would do. An agent rewrites `data_directory`, so a board whose reports are blocked would always have been outdated. The digest undoes that rewrite.
- **Rejected.** Failing for each unknown device would fail every update of such a station.
- **Cost.** 9 bytes in a device's status, and as many for each device in a heartbeat. A `device.toml` that was edited on its host now fails each update, like any other options that the spec lacks.
- **Tests.** `test_repeated_update_fails_while_a_manual_device_lacks_the_change` and `test_device_without_its_agent_reports_its_relocated_config_as_current` in `tests/boards/test_manual_hosts.py`.
