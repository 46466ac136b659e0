# The recovery from two broken coordinators dropped the end of a delivered answer

An independent tester of boards and the operator's commands (a model) found it. After a power cut, a request that had completed with 40
tokens had 28 to 35, and no loss was reported.

## Cause

The forced start dropped the entries above the synced commit index, as in [address-change-drops-outcomes](address-change-drops-outcomes.md).

## Fix

The survivor commits its whole log first.

## Cost

The tester's case has fewer than k + f devices, so the recovery now [waits](stale-survivor-evicts-current-voters.md) for them or for
`accept-loss`. After that command the answer had all 40 tokens.

## Tests

`EpochChangeTest.SoleSurvivorKeepsItsLastWriteAndEndsItsWatch`.
