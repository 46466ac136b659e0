# With one bad card, `store accept-loss` waited 5 minutes and withheld its advice about keys

- **Found by.** An independent tester of the operator's tools (a model).
- **How it showed.** Two voters served a restored backup, and a key whose revocation was lost worked. The command printed nothing, and then an error without a node. A repetition found no loss, so the advice to revoke keys again never appeared.
- **Cause.** The command waited until no coordinator was `recovering`, dropped their reasons, and gave the advice last.
- **Fix.** The advice follows the acceptance at once. The command prints each waiting coordinator's reason, and ends when only a minority that cannot write lacks the store, which it names.
- **Cost.** None known.
- **Still open.** If the chosen disk itself cannot be written, the store waits for it, although the others may have the same data. The command names that coordinator.
  Free space changes while the voters compare their disks, so ranking by it could give one epoch two sources. The vote would have to include it, which a voter of 0.5.0 would ignore.
- **Test.** `test_command_ends_once_no_coordinator_can_recover`. `StartPolicyTest.KnownIssueUnwritableDiskIsChosenAmongEqualOnes` shows what remains.
