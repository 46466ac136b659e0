# With one bad card, `store accept-loss` waited 5 minutes and withheld its advice about keys

- **Found by.** An independent tester of the operator's tools (a model).
- **How it showed.** Two voters served a restored backup, and a key whose revocation was lost worked. The command printed nothing, and then an error without a node. A repetition found no loss, so the advice to revoke keys again never appeared.
- **Cause.** The command waited until no coordinator was `recovering`, dropped their reasons, and gave the advice last.
- **Fix.** The advice follows the acceptance at once. The command prints each waiting coordinator's reason, and ends when only a minority that cannot write lacks the store, which it names.
- **Cost.** If the chosen disk itself is full, the store still waits until it has space. The command now says so.
- **Test.** `test_command_ends_once_no_coordinator_can_recover`.
