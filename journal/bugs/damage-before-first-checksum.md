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

## Keys after the saved checksum

Only the comparison of all three mirrors checked the keys of about the last 20 s before a stop, so an altered one was served while a voter was down.
A member that starts while a voter is out of contact now also compares its database with the other one's, and waits for the third if they differ.

Such a start reads the store three times instead of once. With 40,000 keys it took 5.4 to 5.8 s, and 2.3 s with all voters in contact (3 runs each, on a shared machine).
The intact member waits too if it has restarted. If both have and the third returns empty, they wait until `store/` is moved away on the damaged one.

A first version kept waiting after the peer had failed its own checksum, which `test_damaged_database_serves_nothing_beside_one_intact_voter` showed.

## Still open

A start does not notice damage that no saved checksum covers, unless a value fails its own checksum, in three cases:

- A single voter starts for the first time after an upgrade, or the key is newer than its checksum. It has nothing to compare with.
- All addresses change in the first start after an upgrade. The survivor has no running peer, and both others then copy its damage.
- The key is newer than the checksum, and all three voters are in contact at the start, or the only peer is damaged. The key is served until all three mirrors are compared.

After a change of addresses, the peers' databases cannot be read, because etcd opens its client port only with a quorum. An attempt refused that change while any marker has format 1.
The intact station that 3606959 stored, given new peer ports, then did not open within 80 s, and opened in 17 s without it. It was dropped, because stores of earlier
versions must open, and their former addresses may be gone.

## Tests

`MemberSupervisorTest.DatabaseThatWasDamagedBeforeAnUpgradeServesNothingAndIsReplaced`, `DamageAfterTheSavedChecksumIsNotServedWhileAVoterIsDown` and `MemberTrustTest.TwoLegacyDisksServeWithoutTheThird`.
A station of 0.3.0 with a flipped bit in a page's entry count was also upgraded in three ways: all voters at once, one voter, and two
without the third. None served wrong content. `MemberSupervisorTest.LimitOnlyDatabaseServesDamageThatNoChecksumCovers` shows the first open case.

**Closed in 0.5.0.** A database that no checksum covers is compared with a peer's, and a single voter acknowledges only what its saved checksum covers. The first start on a disk of 0.3.0 is an upgrade note. The tests are `MemberSupervisorTest.DamageAfterTheSavedChecksumIsNotServedBesideTwoVoters` and `OnlyVoterAcknowledgesOnlyWhatItsSavedChecksumCovers`.
