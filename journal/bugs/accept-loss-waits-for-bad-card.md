# With one bad card, `store accept-loss` waited 5 minutes and withheld its advice about keys

- **Found by.** An independent tester of the operator's tools (a model).
- **How it showed.** Two voters served a restored backup, and a key whose revocation was lost worked. The command printed nothing, and then an error without a node. A repetition found no loss, so the advice to revoke keys again never appeared.
- **Cause.** The command waited until no coordinator was `recovering`, dropped their reasons, and gave the advice last.
- **Fix.** The advice follows the acceptance at once. The command prints each waiting coordinator's reason, and ends when only a minority that cannot write lacks the store, which it names.
- **Cost.** None known.
- **Test.** `test_command_ends_once_no_coordinator_can_recover`.

## A full card

An independent tester of the operator's fixes (a model) found that the command still waited 5 minutes for a full card, whose health reason is `disk_full` and not `disk_error`. It now takes both, and the same test has both.
The cost is that it also names, and does not wait for, a card with under 256 MiB that could still take the copy.

## The chosen disk could not be written

- **How it showed.** With a read-only or full card in coordinator 0, the store did not start at all, although the other two disks had the same log.
- **Cause.** Of equal disks, the lowest id became the recovery source.
- **Fix.** Free space, which a read-only disk lacks too, decides between equal logs. It can change while the voters compare, so two of them can write a source marker. Each then waited for the other to report no data, for ever. The higher id now gives up
  unless its member already runs. While a voter has 0.5.0, which ranks without space, all rank as it does, because otherwise each could wait for another.
- **Wrong guess.** That the vote had to carry the free space. A voter votes again after a restart, and an unwritable disk cannot remember its first vote, so two sources remained possible. It also missed a card that fails after its vote.
- **Cost.** None known. A disk with a longer log than both others is still chosen, because it has writes that they lack. The command names it.
- **Tests.** `EpochChangeTest.AcceptedLossContinuesWithoutAnUnwritableDisk` and `OneOfTwoRecoverySourcesContinuesTheEpoch`, and `StartPolicyTest.UnwritableDiskIsNotChosenAmongEqualOnes`.
