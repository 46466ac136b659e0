# Duplicates use the disk cache's write budget (open)

- **Found by.** A developer (a model), in the [runs at the memory limits](../scaled-limits.md).
- **How it shows.** Each coordinator could save 535 blocks. Answers went to other owners than their prompts, who saved those blocks again: the 1,605 files held only 1,145 of about 1,500 blocks. The others were recomputed after a power cut.
- **Cause.** Each coordinator has a third of the devices' budget, and is charged for each file of its own, also if the devices have already written that block's shares.
- **Why it is open.** Two fixes were considered, and neither was built. Without the second file, the block is lost when the first coordinator does not return.
  A refund needs each device to report which shares it has written, and a liar's report must not let the coordinators exceed the honest devices' budgets.
- **Effect.** Only recomputation after a power cut, on a day on which the budget is exhausted. A higher `disk_cache_write_bytes_per_day` avoids it.
- **Test.** `EngineDiskCacheTest.KnownIssueSecondOwnerSpendsItsBudgetOnSavedBlocks`. An owner that has only continued a saved document saves no block of its next one, while another owner does.
