# An upgrade after a downgrade reported a loss that had not happened

An independent tester of the store (a model) found it on a real station. Only the name of its report survived, so the trigger below is a
reconstruction, reproduced with real etcd members.

A station starts without its devices and is downgraded. It serves with them, and is upgraded again. All three voters then ask for `accept-loss`.

## Cause

`store/state` still had the start without devices, after which any higher record proves a loss. Version 0.3.0 ignores that file, and had written
such records.

## Fix

A marker of format 1 above that start's marker shows that an earlier version has run since. The voter then forgets the start, unless it had
already seen a higher record. It does not report the comparison as completed, so it still adopts a peer's pending one.

## Cost

A downgrade of all voters ends the comparison, as every restart of 0.3.0 does. A voter that was down throughout the downgrade keeps it, and
still causes the report; nothing tells those records from a real loss.

## Failed attempt

The downgraded voters can report the comparison as completed, which ends the absent voter's too. That hid a real loss in two tests: a
restored backup starts without devices, passes the recorded revision, and is downgraded. Its markers, state files and device records are then like
those of the harmless case, and the pending comparison is the only evidence. The false report therefore stays.

## Tests

`MemberTrustTest.RecordsWrittenDuringADowngradeAreNoLoss`. `DowngradeOfOneVoterKeepsThePendingCheck` guards against forgetting too much.
`KnownIssuePendingCheckOfAVoterThatMissedADowngradeReportsALoss` shows the open case as an expected failure, and that `accept-loss`
keeps every write. `PendingCheckOfAVoterThatMissedADowngradeReportsARealLoss` shows the real loss.

**Closed in 0.5.0.** There are no downgrades, so this code and its tests are deleted.
