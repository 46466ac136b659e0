# A coordinator kept the lost history's mirror after its forked member was replaced

An independent tester of the store (a model) found it on a real station. A is cut off and keeps running, while B is rolled back and continues with C.
After A's member was replaced, A gave 404 for an acknowledged request, and listed requests for a revoked key.

## Cause

A watch ended for good only in a new epoch, or for a damaged member. The mirror therefore resumed at its old revision, in the other history.

## Fix

A voter reloads its mirror when its log proves forked. A non-voter has no log, so it reloads whenever a voter restarts while another is missing.

## Cost

One reload for each fork, and one on each non-voter after most outages of the store.

## Tests

`DivergedLogTest.ForkedVoterReloadsItsMirror` and `NonVoterReloadsItsMirrorAfterARestartThatCouldFork`.
