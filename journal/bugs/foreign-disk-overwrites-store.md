# A replacement host that had served another station overwrote the store of a running one

An independent tester of boards and the operator's commands (a model) found it. The host kept its data directory through
`codedlm-install-node`. Its higher epoch made both current voters obsolete.

## Cause

The same as for [foreign-disk-replaces-store](foreign-disk-replaces-store.md): any higher epoch counted, whichever station had written it.

## Fix

The marker names its station, as described there. A stored member list that has none of the peers' members also no longer counts as a change
of addresses.

## Cost

See that page, which also has the [case that is still open](foreign-disk-replaces-store.md#still-open).

## Tests

`MemberTrustTest.DiskOfAnotherStationWithALegacyMarkerOfALaterEpochIsReplaced` and `DiskOfAnotherStationIsReplaced`.
