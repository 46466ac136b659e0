# A voter with a read-only card had its intact member removed

- **Found by.** An independent tester of the boards' environment (a model).
- **How it showed.** The leader replaced the member by a learner nine times in 13 s, and each copy failed.
- **Cause.** Only a full disk explained a failing etcd, so the voter suspected its data.
- **Fix.** A read-only file system has no free bytes for the store.
- **Cost.** None known.
- **Test.** `test_coordinator_with_a_read_only_card_blocks_no_model` in `tests/boards/test_maintenance_waits.py`.
