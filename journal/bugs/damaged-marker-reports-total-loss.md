# A damaged marker makes a single voter report its intact store as lost

An independent tester of the core (a model) found it on a real station, with one flipped bit. The voter reports that its disk ends at revision 0, and `accept-loss` then keeps
everything. Three voters report the same if all three markers are damaged. This is still open.

**Cause.** A marker that fails its checksum counts as 0, and only a valid one is [raised from the log](lagging-marker-reports-false-loss.md).

**Why it stays open.** No fix was built. The marker also holds the log's index, the content's checksum, and any [damage that was found](compaction-hides-reported-damage.md).
The log has none of these. A marker that was rebuilt from it would let the only copy serve unverified, from a disk that has just damaged a file.

**Test.** `MemberTrustTest.KnownIssueOnlyVoterWithADamagedMarkerReportsALoss`.

**Closed in 0.5.0.** Each write keeps the previous marker as a hard link, and the log supplies what that lacks. The tests are `MemberTrustTest.OnlyVoterWithADamagedMarkerKeepsItsStore` and `ThreeVotersWithDamagedMarkersKeepTheirStore`.
