# `station update --all-at-once` waited for a drain that a station without its store cannot start

- **Found by.** A developer of the boards (a model), once in a test run.
- **How it showed.** The command started after the store was lost, but before the status showed `paused`. It made no progress in its drain for 300 s.
- **Cause.** The command skips the drain of a paused station, but decided that once, from its first status. A drain needs the store.
- **Fix.** When a call of the drain is unavailable, the command reads the status again, and continues if that is `paused`. `drain` and `upgrade` still fail.
- **Cost.** Such an update restarts the boards without a drain, as does one that starts later.
- **Test.** `test_update_skips_the_drain_if_the_store_is_lost_after_its_check` in `tests/boards/test_update_unverified_nodes.py`.
