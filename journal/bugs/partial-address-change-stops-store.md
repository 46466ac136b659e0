# After two voters moved while the third was empty, the store never started

An independent tester of the store's repairs (a model) found it. The third had kept its address. Both intact members dialled old URLs, and
`accept-loss` gave 409.

## Cause

One stored URL that was still configured counted as enough for an election, although no member ran there.

## Fix

A URL counts only while the member that it belongs to runs at it. Otherwise the store continues from the best disk in a new epoch.

## Cost

If the unmoved voter starts its member late, the other two may start an epoch that was not needed.

## Tests

`EpochChangeTest.TwoVotersMoveWhileTheThirdKeepsItsAddressWithAnEmptyDisk`.
