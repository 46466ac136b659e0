# Recovery, renumbering and rollback

## The problem

A trial as the cooperative's technician found three ways to stop a station for good. With two coordinators broken, an approval
needed the store that they had taken with them. `station update --all-at-once` with new hosts sent certificates for the old
hosts, so every coordinator exited, and the command reported success. A typo in `request_defaults` was found only by the
coordinator that then could not start.

## Approval without a store

The operator's computer already runs an enrollment server for `station setup`, and the store already lets a sole survivor
continue. Only the generation was missing. If it is not above the stored one, the recovered station tells the new board that it
has been replaced, and the board erases itself.

| Option | Result |
|---|---|
| Read it from the survivor | A survivor that has restarted cannot read its store without a quorum |
| Record it in the operator's directory | Version 0.2.0 did not, and a backup can be old |
| Use the Unix time | Chosen. It needs no state, and fits 32 bits until 2106 |

Writing the statement of what may be lost exposed a hole. A coordinator read the devices' records only at its start, and blank
spares have no model and so no devices. A survivor that had been cut off, but had kept running, would have continued without
confirmed writes and without a word. It now reads the devices again when it finds that it has the only data.

## New addresses

etcd stores its peer URLs in its own data, and changes them only by consensus.

| Option | Result |
|---|---|
| Move one member at a time, or keep both addresses for a while | Impossible when the old subnet is already gone, which is the usual reason |
| `etcdctl snapshot restore` | Needs another package on the boards, and a second way to choose the newest disk |
| Start an epoch whenever there is no leader for some seconds | A stalled disk or a firewall could trigger it |
| Start an epoch only if no stored URL is a configured one | Chosen. No quorum can form then, so no write races with it |

etcd serves no client until it has had a quorum, so the stored URLs come from `/members` on the peer port. One unchanged URL
is enough for an election, and the leader then updates the others. `RecoveryTest.VotersKeepTheirDataAtNewAddresses` moves one,
two and three voters.

## An epoch that a restart interrupts

A voter knew only in memory that its disk was from an earlier epoch. After a restart without the chosen disk, the other two
formed a quorum and served, and discarded their data when that disk returned. Two replaced disks did the same after an interrupted
recovery, which had no epoch. `RecoveryTest.OldDisksFormNoQuorum*` reproduced both.

| Option | Result |
|---|---|
| Save the mark "obsolete" | It comes after the chosen disk's marker, so a window remains. The loss of that disk would also lose two intact copies |
| Only write the epoch to the devices | They may be unreachable during a move, and have no connection before there is a model |
| Save the epoch first, on enough voters to block a quorum | Chosen. If the chosen disk is lost, the next newest continues |
| Also write it to the devices, and start one for a sole survivor | Chosen. Only the devices can stop disks that were absent |

## Rollback

The boards could have kept their former files. The operator's computer needs the former addresses and key anyway, to drain the
station, so it keeps a copy of coordinator 0's directory, and a rollback is an update to that copy. Waiting for the timeout would
leave a station down for five minutes, so a board reports a node that keeps exiting or cannot get its address.

The operator's computer may not have the model, so a running coordinator checks the options that depend on it.

## Wrong guesses

- Running an interrupted `station update` again seemed to need no code. But it drew a third key, which no updated coordinator
  accepted, and it reported success although the first run's files had stopped every device.
- The first recovery command reported success after one spare. A coordinator without a model was shown as `other_model` even when
  it had no store, so it also counted as a working voter in `drain` and in the margin. `recovering` now takes precedence.
- A device's address seemed enough to find the nodes of one board. But a coordinator's address is an added one, and its own device
  reaches the other coordinators from the DHCP address. The status now names each node's board.
- Draining the station seemed enough for the upgrade from 0.2.0, whose mask rules an upgraded coordinator does not have. But the last old
  coordinator kept acknowledging constrained requests that only it could answer. It is now drained first.
- The first run with constrained requests and a refusal timeout of 30 s refused one, because it was assigned to an upgraded
  coordinator without devices. Such a request now waits without an owner. The next run upgraded 14 boards in 37 s, with 233 correct
  answers to 25 clients, and at most 3.7 s without a token (the `tiny` preset, on shared x86-64 cores).
