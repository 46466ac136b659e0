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

No test forces the timeout between two calls. The test above shows it under load, with the sanitizers.

The same run failed `ReadsAndWatchesOver100MegabytesOfLargeValues`, which took 222 s and watches from its first revision. etcd compacts
after a minute, so the store's fixture now keeps its history.
