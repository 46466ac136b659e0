# `board approve --coordinator` of a shared board exited 0 without approving its device

- **Found by.** An independent tester of the boards' fixes (a model).
- **How it showed.** With too few devices to confirm a write, the command printed only "The board is now coordinator-1". The slot stayed empty, the old device's
  certificate stayed valid, and another approval failed with "no pending board".
- **Cause.** The two records were committed one after the other, and the second only once the first was confirmed. The command repeated its request after a timeout.
  Since [the fix for repetitions](repeated-approval-reports-failure.md), that returned whichever records existed. Before, it failed, and left the same half of an approval.
- **Fix.** Both records and the slot's generation are one transaction.
- **Other options.** A repetition could plan the missing record, but nothing would complete the approval if every repetition failed too.
- **Cost.** The records are unchanged, and an approval needs one commit fewer. If an earlier version has left half an approval, write the board's image again and approve it again.
- **Tests.** `test_both_nodes_of_a_shared_board_are_approved_at_once` and `RequestLogTest.AdmissionsOfOneBoardAreStoredTogetherOrNotAtAll`.
