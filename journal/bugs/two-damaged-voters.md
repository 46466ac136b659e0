# With the logs of two voters damaged, the intact third waited for ever

An independent tester of the store (a model) found it. The manual had listed it as a limit, with a repair by hand.

## Cause

A member on which etcd cannot start still counted as having data, so the intact one was no sole survivor.

## Fix

If both others have been empty or failing for 30 s, with free space, and no marker or device is ahead of the intact disk, that disk
continues in a new epoch. Otherwise the station says why it waits, and `accept-loss` is now allowed.

## Cost

The station waits 30 s first, because etcd also exits for reasons that pass. Tokens that only the two failing disks had are lost.

Markers are written separately, so a power cut just after an outcome can leave the intact disk with a lower marker than a damaged one. The station
then waited for `accept-loss`, even if the intact log had that outcome, in one of nine runs of the tester's case. The intact voter now
[raises its marker from its log](lagging-marker-reports-false-loss.md): with real etcd members, two damaged logs and a lagging marker, the store continued by itself (one run).
The wait remains if that log ends before the entry that names the revision, which is [that bug's open case](lagging-marker-reports-false-loss.md#still-open).

## Tests

`EpochChangeTest.IntactDiskReplacesTwoDamagedLogs`, `LaggingDiskReplacesTwoDamagedLogsOnceTheLossIsAccepted` and
`StartPolicyTest.FailingVotersAreAbandonedOnlyWithFreeSpaceAndNoHigherMarker`.
