# `station update --all-at-once` after an interrupted move of `data_directory` started three outdated stores

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A rolling move was interrupted after the coordinators. The operator undid the edit and added `--all-at-once`. All three
restarted in their former directories, the station reported a loss, and no update led back.

**Cause.** The [check of the path](moved-data-directories-empty-store.md) compared `station.toml` with the target of a rollback, which the boards no longer had.

**Fix.** A resumed update refuses `--all-at-once` if an earlier run may have given a coordinator another directory. The update's record keeps
that fact, because a further interrupted run overwrites the enrolled files that show it. A failed rollback of a move no longer suggests the option.

**Cost.** Such an update must be finished or undone one board at a time.

**Test.** `test_interrupted_move_of_the_store_is_not_undone_all_at_once`.
