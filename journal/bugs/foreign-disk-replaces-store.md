# One card from another station replaced the whole store

An independent tester of the store (a model) found it. The two intact voters discarded their data and copied the foreign card's.
Acknowledged requests gave 404, and the other station's key was accepted.

## Cause

No file named its station. The foreign marker made the intact voters look lagging, and the foreign peer URLs looked like a change of
addresses, which started an epoch from that card.

## Fix

Marker format 2 has an HMAC under the station secret. Data with another one is obsolete, and its marker is never published.

Cards of earlier versions have format 1, which must stay valid for an upgrade. So each marker also records that all three voters have had
format 2. From then on a marker of format 1 is old or foreign, and the peers ignore its voter until it says so itself.
`codedlm-install-node` refuses such a card when the secret changes, which covers a station that is made of reused cards only.

Before that, a voter that a later epoch has made obsolete publishes its etcd cluster id, which no epoch changes. A disk of format 1 stops if both peers publish
another id than its own, and the operator chooses which data to move away. Nothing is deleted, because the two could be from before a new first boot.

## Rejected approaches

etcd's cluster and member ids derive from the first peer URLs, so two stations with the same addresses share them.

## Cost

Earlier versions read the new marker as 0, so a downgrade goes one voter at a time. The station secret can never change. A first boot waits
until foreign data is deleted.

## Still open

Until a station has run three voters of this version, a foreign marker of format 1 with a later epoch still replaces the store if both stations had the same addresses
at their first boot, or if a voter still runs 0.3.0, which publishes no cluster id. It also does if only one other voter has data, or if two cards are foreign.

With equal cluster ids, that card can equal the survivor of a loss that 0.3.0 has just accepted, whose epoch must replace the other two.
Stopping for one differing peer was rejected by analysis: a foreign card of an earlier epoch would then stop both intact voters.

## Tests

`MemberTrustTest.DiskOfAnotherStationIsReplaced`, `DiskOfAnotherStationWithALegacyMarkerOfALaterEpochIsReplaced`,
`LegacyDiskOfAnotherEtcdClusterDoesNotReplaceTwoLegacyDisks`, `FirstBootKeepsTheDiskOfAnotherStationAndNamesIt` and `LegacyMarkersAreRewrittenAndTheirMembersStay`.
`LimitForeignDiskReplacesTheStoreAtTheFirstStartAfterAnUpgrade` shows the open case.
