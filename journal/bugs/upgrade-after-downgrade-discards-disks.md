# An upgrade after a downgrade declared current disks obsolete

A developer of the store (a model) found it by reading the code, and showed it with real etcd members. With one voter down, upgrading a
downgraded one stopped the store. If a voter had missed the downgrade, it outranked both current disks, and the station asked for `accept-loss`.

## Cause

Once all three voters have had markers of format 2, a marker of format 1 counts as another station's. Version 0.3.0 writes format 1 again, which
erased the only proof of whose disk it was.

## Fix

The station's id is also kept in `store/etcd/station`, which earlier versions leave alone. It supplies the id that a marker of format 1 lacks.

## Cost

One more file, written once. A member that an earlier version has copied anew lacks it, and is copied again if a peer has kept format 2.

## Tests

`MemberTrustTest.DowngradedVoterIsUpgradedWhileAnotherIsDown`, `VoterThatMissedADowngradeDoesNotReplaceTheCurrentDisks` and
`DowngradedDiskOfAnotherStationIsNamedAsSuch`. The first two cases also passed on a whole station with the released 0.3.0.
