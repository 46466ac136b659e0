# A restart ended the stop for lost revisions

An independent tester of the store (a model) found it. Nobody had accepted the loss, and a revoked key worked again.

## Cause

The loss was only in memory. After the restart, the markers of the forked history were above the devices' record.

## Fix

Each voter saves a reported loss in `store/state`. It also saves a start without devices before its member runs, so the comparison survives
a restart that comes before any device answers. Such starts are numbered, because an idle station, or its backup, can start twice with the
same marker.

## Cost

A new file. A voter that cannot write it does not start without devices.

## Tests

`MemberTrustTest.UncheckedStartAndItsForkOutlastRestarts` and `ReportedLossOutlastsARestartWithoutDevices`.
