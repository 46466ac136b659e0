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
third even if it is the intact one.

## Still open

A start does not notice damage that no saved checksum covers, unless a value fails its own checksum. With real etcd members, an altered key was served in three cases:

- A single voter starts for the first time after an upgrade.
- All addresses change in that same start. The survivor has no running peer, and both others then copy its damage.
- The key was written after the saved checksum, so in about the last 20 s before the stop. The comparison of all three mirrors is the only check of such a key.

No fix was built. A single voter has nothing to compare with. After a change of addresses, the peers' databases cannot be read, because etcd opens its client port only with a quorum.
In the third case, comparing the databases at every start would cover the time until the mirrors are compared. With one voter down it cannot tell which of two is damaged,
and would stop the intact one too.

## Tests

`MemberSupervisorTest.DatabaseThatWasDamagedBeforeAnUpgradeServesNothingAndIsReplaced` and `MemberTrustTest.TwoLegacyDisksServeWithoutTheThird`.
A station of 0.3.0 with a flipped bit in a page's entry count was also upgraded in three ways: all voters at once, one voter, and two
without the third. None served wrong content. `MemberSupervisorTest.KnownIssueOnlyDatabaseServesDamageThatNoChecksumCovers` shows the first open case.
