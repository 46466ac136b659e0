# A coordinator acknowledged a write that only its forked log had

An independent tester of the store (a model) found it on a real station. With voter C down, A and B commit a revocation but do not reach
the devices. A is cut off, B restarts on an older disk, and continues with C. A's links return within 10 s. It answered 200, and the key still worked.

## Cause

`RevisionProtector` released a waiter as soon as the devices had its revision. B and C had read the devices before that, so the record stopped
nobody. Markers were also compared as numbers, whatever their history.

## Fix

When the devices have the record, two voters in contact must still have the write. Markers count together only if they have the same last
term, and no term with different starts. One must be the coordinator's own, on the data that it had at the write, or two must be from voters that
have not restarted since. A voter that finds its log forked fails its waiters, stops repeating its record, and reloads its mirror.

## Regression

The first version knew the incarnations only of the voters in contact at the write. A non-voter in a brief partition then gave 503 after 10 s, which another
independent tester (a model) found. It now uses each voter's latest state (`VotersThatWereOutOfContactAtTheWriteConfirmIt`).

## Rejected

A read through etcd after the devices' reply. A forked member with a longer log can answer it, because its applied index is above the leader's.

## Cost

A write that waits while its second voter stops now waits for another one, or gets 503. One that waits during an election can take until the
markers have the new term. One more field in the state message.

A non-voter's waiting write gets 503 if most voters restart meanwhile, or the only one does, because it cannot tell that from a rollback. That took 10 s at
first, and is now immediate (`FailsAtOnceWhenNoVoterCanProveTheHistory`).

## Later fixes

This fix left two gaps, which are now closed: [a state that arrives late](delayed-state-confirms-lost-write.md), and
[a wait that begins after the fork](late-waiter-confirms-lost-write.md).

## Tests

`RevisionProtectorTest.LateRecordConfirmsNoWriteUntilASecondVoterHasItAgain`, `MarkersOfALaterTermConfirmNoWriteUntilTheOwnMarkerHasIt`,
`MarkersOfAnotherHistoryConfirmNoWrite`, `ForkedVoterFailsItsWaitersAndEndsItsDeviceWrites` and `DivergedLogTest.ForkedVoterReloadsItsMirror`.
