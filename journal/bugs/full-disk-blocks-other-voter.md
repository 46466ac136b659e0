# One voter's full disk kept another from rejoining after a reboot

An independent tester of the store (a model) found it. Submissions got 503, although two voters had space.

## Cause

The full voter could not write its marker, so it looked like a running member that lags. Only one of those may run at a time.

## Fix

A running member also publishes the revision that its log has reached. The rules for catching up and for trust use that. Acknowledgements
still count only markers on disk.

## Cost

The rebooted voter starts up to 250 ms later than it could.

## Tests

`MemberSupervisorTest.UnwritableMarkerBlocksNoOtherVoter`.
