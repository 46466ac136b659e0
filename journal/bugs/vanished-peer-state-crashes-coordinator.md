# A peer's contact that timed out between two lines crashed the coordinator

The sanitizer stage found it on a loaded machine, in `RecoveryTest.OldDisksFormNoQuorumAfterAnUnfinishedMove`.

## Cause

`GetVoterStates` reads the clock. The comparison of revisions checked a peer in one result, and dereferenced it in the next, where it was
null. The admitter had the same mistake twice.

## Fix

Each of them now passes on the result that it has checked.

## Cost

None.

## Tests

The three tests of `ContactTimeoutTest` let the contact time out at each reading of the clock in turn. Each crashes without the fix.

The same run failed `ReadsAndWatchesOver100MegabytesOfLargeValues`, which took 222 s and watches from its first revision. etcd compacts
after a minute, so the store's fixture now keeps its history, and `CompactionTest` compacts it at chosen moments.
