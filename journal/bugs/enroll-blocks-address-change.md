# After `enroll`, an update of one coordinator's host was refused

- **Found by.** An independent tester of the boards (a model).
- **How it showed.** `station update --all-at-once` reported no answer from that coordinator, and a possibly replaced key. No release had this bug.
- **Cause.** The check that was added for [outdated backups](missed-board-hides-outdated-backup.md) probed only the enrolled addresses, which the board did not have yet.
- **Fix.** It also probes the address in the installed `station.toml`.
- **Cost.** A coordinator that does not answer costs one more connection attempt.
- **Test.** `test_update_changes_an_enrolled_host` in `tests/boards/test_update_after_enroll.py`.
