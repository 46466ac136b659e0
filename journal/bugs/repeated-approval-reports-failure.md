# `board approve` failed with "no pending board" although it had approved the board

- **Found by.** A run of the boards' tests with 16 of them on four cores.
- **How it showed.** The command exited 1 with a 404 from the third coordinator, while the board's log said that it was approved and in use.
- **Cause.** By the logs, the first coordinator committed the approval but did not respond within the client's 5 s. The client repeated the request at another
  coordinator, for which the board was no longer pending.
- **Fix.** An approval that names a board by its id, as the command does, returns that board's present approval for the same node. A serial number does not
  count, because another board can claim it.
- **Cost.** A repetition reported [half an approval of a shared board](repeated-approval-omits-shared-device.md) as a success, until both records became one transaction.
- **Test.** `test_repeated_approval_returns_the_first_one`.
