# A forked coordinator recorded its lost revision on the devices

An independent tester of the store (a model) found it on a real station. A is cut off and keeps running, while B is rolled back and continues with C.
A returns, and all three restart soon after. They reported the loss of a revision that nobody had been confirmed.

## Cause

`WitnessClient` repeated A's unconfirmed record until it had a quorum, also after no second voter had that revision any more.

## Fix

The repetition pauses while fewer than two voters in contact have the revision in the same history.

## Failed attempt

Ending the repetition when A finds its log forked was too late: the tester's script still showed the report.

## Cost

None.

## Still open

A record that a device got before the cut stays until A's next write reaches that device. If A's member has been replaced, and the voters restart before the
store has reached the recorded revision, they report a loss. `accept-loss` then keeps every acknowledged write.

No fix was built, because none is safe. A read of k + f devices can include just one honest device of the n - k + 1 that confirmed a write. One record must therefore
count, and it looks the same whether or not the others got it. Writing a second record after the quorum would only move the same doubt to that record.

## Tests

`RevisionProtectorTest.RepeatsARecordOnlyWhileTwoVotersHaveItsRevision`. `DivergedLogTest.LimitUnconfirmedRecordOfALostHistoryReportsALoss` shows the open case.

Since 0.5.0, what remains is a [limit](../../docs/design/store.md#limits) beyond the store's fault model.
