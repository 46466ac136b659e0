# One `library add` filled all coordinators' disks for good

- **Found by.** An independent tester of the boards' environment (a model), at 0813c3b3.
- **How it showed.** 45,000 pages filled three disks with 550 MB free. All questions got 429, and `library remove` failed too.
- **Cause.** Nothing checked the free space, and the index's write-ahead log held a second copy that stayed after its checkpoint had failed.
- **Fix.** A coordinator refuses a part unless the new parts' index and the store's reserve still fit, so a revision that is too large is never installed, and the next one deletes its parts. A new index is written once. An update that does not fit twice becomes a new index.
- **Cost.** A removal on a nearly full disk makes searches wait for a new index.
- **Wrong guess.** The first fix also demanded the reserve for a new index. A tester of the fixes (a model) showed that a removal or an upgrade on a nearly full disk then deleted a working index for good. Only new parts and in-place updates need the reserve, and a library below 1 MiB needs none.
- **Test.** `test_confirmed_change_needs_a_majority_and_leaves_the_stores_reserve`.
