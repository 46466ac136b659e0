# A voter's outdated state could confirm a write that it had lost

[An earlier fix](forked-voter-acknowledges-lost-write.md) listed it as a limit. A developer of the store (a model) showed it in virtual time, but not on a station.

## Cause

After the devices' reply, a write needed two voters in contact. Contact lasts 450 ms from the arrival of a state, and a paused coordinator reads states that are
much older. Their sender can meanwhile have been rolled back, have read the devices, and have continued with the third voter.

## Fix

Each coordinator publishes the marker that the devices have confirmed to it, and its peers echo it. A voter counts only with a state that has the echo. It therefore
still had the write after the devices had the record, and reads that record at any later start.

## Cost

One more round trip between the coordinators for a write that needs the devices; it was not measured. Writes that all three markers confirm are not delayed.
One more field in the state message, which each coordinator sends once more for each confirmed record. A voter of 0.3.0 or earlier echoes nothing, and counts as before until it is upgraded.

## Test

`RevisionProtectorTest.StateThatPrecedesTheDevicesReplyConfirmsNoWrite`.
