# A database that was damaged before an upgrade served, and its damage became its checksum

A developer of the store (a model) found it by reading the code, and showed it with real etcd members.

## Cause

A disk of 0.3.0 has no checksum, so its first start compared nothing. The first checksum then described the damaged content, and every later
start confirmed it. Only three mirrors could expose the damage, and [a restart erased their verdict](restart-forgets-divergence.md).

## Fix

At that first start, the member's whole content is compared with its peers' databases at one revision. That works whichever version the peers
run. One equal peer verifies it, and two that agree against it make it damaged. Otherwise it waits.

## Cost

The first start reads one peer's store over the network. If only two voters run and their databases differ, an upgraded one waits for the
third even if it is the intact one. A single voter, and a survivor whose addresses change in the same start, have no peer to compare with.

## Tests

`MemberSupervisorTest.DatabaseThatWasDamagedBeforeAnUpgradeServesNothingAndIsReplaced` and `MemberTrustTest.TwoLegacyDisksServeWithoutTheThird`.
A station of 0.3.0 with a flipped bit in a page's entry count was also upgraded in three ways: all voters at once, one voter, and two
without the third. None served wrong content.
