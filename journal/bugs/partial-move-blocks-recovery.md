# After a partial move of the store, the refusals of an update from a backup were circular

- **Found by.** An independent tester of the fixes to the operator's tools (a model).
- **How it showed.** A move of `data_directory` with `--new-api-key` stopped after one voter, and only an earlier backup remained. With either value, `--all-at-once` demanded the other, and a rolling update demanded `--all-at-once`.
- **Cause.** [The check of the reported directories](update-from-backup-restores-former-store.md) gave advice that holds only if the voters agree.
- **Fix.** If they differ, the error and the guide give steps that work: switch off the differing voter, update the others, and approve a blank board. The refusal itself is intended, because a voter that returns to its outdated store can form a majority that lacks confirmed writes.
- **Cost.** That recovery needs a spare, or a new image on one board.
- **Test.** `test_spare_replaces_the_only_moved_voter` in `tests/boards/test_update_partial_move.py`.
