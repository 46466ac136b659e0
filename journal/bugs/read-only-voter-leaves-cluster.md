# A voter with a read-only card had its intact member removed

- **Found by.** An independent tester of the boards' environment (a model).
- **How it showed.** The leader replaced the member by a learner nine times in 13 s, and each copy failed.
- **Cause.** Only a full disk explained a failing etcd, so the voter suspected its data.
- **Fix.** A read-only file system has no free bytes for the store.
- **Wrong guess.** That `statvfs` shows every read-only card. After an error, ext4 of Linux 7.3 refuses writes, but the mount stays `rw`, and `access(W_OK)` succeeds.
  A second tester (a model) found that the copies continued on such a card. The voter now also opens its log for writing, which `test_ext4_error_is_detected_on_a_voter_and_on_a_spare` checks.
- **Second cause.** The voter samples its card once a second, so a card that failed while etcd ran still caused one removal in 1 of 2 runs. The voter now checks the card again just before it asks for its replacement.
- **Cost.** One more `statvfs` and `open` before a replacement.
- **Tests.** `test_coordinator_with_a_read_only_card_blocks_no_model` in `tests/boards/test_maintenance_waits.py`, and `MemberSupervisorTest.MemberStaysIfItsDiskHasFailedSinceTheLastSample`.
