# A write of a lost history was confirmed if its wait began after the fork

[An earlier fix](forked-voter-acknowledges-lost-write.md) listed it as a limit. A developer of the store (a model) showed it with real etcd members, but not on a station.

A coordinator is cut off with a write in its mirror, while one voter is rolled back and continues with the third. A client repeats its call just as the links return.
The mirror already has the write, so the coordinator only protects its revision, and the markers of the new history confirm that number.

## Cause

The new waiter knows only the voters' new incarnations, so it relied on the mirror having been dropped. That could take 50 ms longer: a voter compared its log
only at its next tick, and a non-voter's mirror, whose watch had failed in the outage, learned of the possible fork only when it reopened that watch.

## Fix

A voter compares its log with both peers' markers whenever a state arrives. `ProtectRevision` fails while an error that reloads the mirror is undelivered.
A mirror that is being reloaded already finished no mutation.

## Cost

That comparison for each state message. A write can get 503 between the detection of a possible fork and the start of the reload.

## Tests

`LateWaiterTest.ForkedVoterConfirmsNoLostWrite` and `NonVoterConfirmsNoLostWrite`.
