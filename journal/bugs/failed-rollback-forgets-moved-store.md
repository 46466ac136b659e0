# After a failed rollback of a `data_directory` change, `--all-at-once` returned the voters to their outdated stores

- **Found by.** An independent tester of the operator's tools (a model).
- **How it showed.** The third coordinator lost power during a rolling move, so the update and its rollback failed. The error suggested `--all-at-once`.
  With the edit undone, that option started two voters on their former stores. After `accept-loss`, an acknowledged request was gone and a revoked key worked.
- **Cause.** The [earlier fix](reverted-move-restores-stale-stores.md) derived the move in the next run, from the enrolled files. A rollback, or `codedlm enroll`,
  had rewritten those by then.
- **Fix.** The update records the move durably before the first coordinator gets its files. The error of a move no longer suggests the option.
- **Cost.** None beyond that of the earlier fix: such an update is finished or undone one board at a time, so it needs all three coordinators.
- **Test.** The second refusal in `test_interrupted_move_of_the_store_is_not_undone_all_at_once`.
