# A repeated update succeeds although a manually installed device lacks the change (open)

- **Found by.** An independent tester of the store (a model).
- **How it showed.** The first `station update` names the device and exits with 1. The second exits with 0, and says that the device's files are unknown and how to install them.
- **Cause.** Only a board's agent reports a device's files, so the command can only compare two specs.
- **Why it is open.** A device would have to report a digest of its configuration. Failing for each unknown device would fail every update of such a station.
- **Test.** `test_repeated_update_fails_while_a_manual_device_lacks_the_change` in `tests/boards/test_manual_hosts.py` is expected to fail.
