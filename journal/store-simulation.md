# One decision function and a simulator for the store's recovery

## Problem

At 0f04fac, about 5,200 of the store's 6,692 lines formed a second protocol around etcd. `MemberState` had grown from 20 to 45 fields, and `start_policy.h` from 16 to 49 functions.
Every fix had come from one scenario on real processes, and the simulator ran none of that code. Nothing said which faults the store must survive, so the manual listed 25 limits.
Nine known issues were open, and one could hide a revocation with a single damaged disk.

## Options

The figures of the first three are a design review's estimates. Only the last was built.

| Option | Verdict |
|---|---|
| Embed Raft | No. Raft itself assumes durable disks, so the witnesses would remain. Debian 12 has `libraft` 0.15, whose original upstream is unmaintained, and we would own snapshots, the TLS transport and a migration |
| A cold start needs all three voters | The smallest, but one dead board and a power cut then need an operator |
| An in-sync set, as in Kafka | The best rewrite. Devices record an epoch and the in-sync voters, a write needs every in-sync voter, a restarted voter rejoins empty, and without a leader two in-sync disks record a new epoch. About 1,100 lines would replace 2,911. But each restart copies the store, for 1 to 8 s without redundancy, some double faults that now recover would need an operator, epoch records need two phases, a rolling upgrade needs both protocols, and five of the nine issues would remain. It needs model checking first |
| Keep the protocol, state its fault model, extract the decision, and simulate it | Chosen |

`DecideMemberAction` replaces the supervisor's branches, `EpochChange` and `MemberTrust::MayRun`. What a voter knows, such as its required revision, is still derived by `MemberTrust` and `MemberVerifier`, which have state.
A simulation of the function alone would have needed a second implementation of those. The simulator therefore runs the whole production store, and replaces only etcd's client, its process and the disk, by a model of Raft.
A seed takes about 20 ms.

## Two lagging members

A lagging member may be rolled back, so it must not elect another lagging one. They took turns, by rules that needed each other's state, and a paused coordinator sends none.

| Option | Verdict |
|---|---|
| More rules for a silent peer | It looks like a voter that is down |
| A watchdog that stops etcd with its coordinator | A second process, and a partition of only the coordinators' connections remains |
| Remember each peer's marker, and keep a rolled-back disk from running | It needs a second marker write before an acknowledgement, and one rollback beside one dead voter would no longer recover |
| Start the member with `--peer-cert-allowed-cn` of a current peer | Chosen. etcd 3.4.23 and 3.5.16 apply that check in `baseConfig`, so in both directions |

The turns, the wait for a silent peer and the rule that stopped a new member are deleted. The cost is one more restart of etcd after it has caught up, and only if the third voter was absent or lagged.

## Stale reads

[etcd issue 20418](https://github.com/etcd-io/etcd/issues/20418) was fixed in 3.4.42 by giving each retry of a ReadIndex request a new id. Before, a retry reused its id, and a paused leader could return stale data.
Our reading of that fix is that a heartbeat reply from before the pause confirmed the retry and the reads queued with it. The store itself pauses etcd during disk stalls. We did not reproduce it on real etcd; the model injects it.

| Who reads | With a stale answer | Now |
|---|---|---|
| Authentication, through `SynchronizeMirror` | Admits a revoked key | Confirmed |
| A command whose mutation changes nothing | Reports success, such as for a key that was revoked and created again | Confirmed |
| `ProtectCurrentRevision` | Takes the store for rolled back, and lowers its record on the devices | Confirmed |
| `CheckTermBound` | Writes a record by which an intact voter counts as forked | Confirmed |
| `RevisionCheck` | Replaces an intact member | Needs two rounds in a row |
| A marker update, and compaction | Uses a lower revision, which is safe | Unchanged |
| A mirror's load, and `ContentCheck` | Reads a consistent earlier revision, and the watch supplies the rest | Unchanged |
| Every write | Is a compare-and-swap in the log | Unchanged |

A read is confirmed if a majority of the members reports, after it, the term that was known before it. No later leader can then have committed anything. That costs two status calls, and no disk write.
A write for each read would have let any client with a wrong key wear the cards out. The first version instead compared the read with the markers of the voters in contact. That was a wrong guess:
7 of the first 10,000 seeds read a stale revision, because a peer in contact can be empty, rolled back, or behind a backlog of old states.

## What the simulator found

| Finding | Fix |
|---|---|
| A coordinator was paused or cut off during its start. It then read its peers' old states, began a start without devices at their old revision, and stopped a working station with a false loss | Such a start needs 1 s of unbroken contact with all voters |
| A stale read made an intact member look damaged. Its replacement and one rollback then left one usable disk | Two rounds |
| A member without contact skipped the comparison of entries after its checksum, and served a hidden key | It waits for a peer |
| With a damaged marker, a start without devices recorded the previous revision, and later reported a loss | That marker is raised from the log first |
| A member had applied an entry that a rollback erased, but no marker had it. It knew its leader, so it counted as healthy, and never applied another entry | Healthy means that its calls succeed. It stays stopped for 10 s if it cannot be replaced, so that the leader forgets its match index |
| The same with the third disk lost: two members ran without ever opening their client ports | Their markers are raised from their logs, which shows the fork |
| Two forked logs waited for a third voter whose etcd could never start | That disk becomes obsolete after 16 exits, and the store asks for `accept-loss` |

The first checker demanded a recovery without an operator even if one disk had several faults in a row. A rollback with a second fault can leave two forked logs and no third opinion, so the model says one fault until
the repair. The simulator still injects those, checks that nothing acknowledged is lost, and lets an operator follow the guide.
An independent review (by a model) found that too wide: after any rollback with a second fault, an erased disk could hide any stall. The operator may now act only while the two intact logs have forked.
With the wider checker, seeds 0 to 99,999 had passed, with 3.9 million acknowledged writes and 276,000 disk faults; 28 rounds had needed `accept-loss` and 7 a blank disk.

Each of these mutations fails the first 1,500 seeds: no witnessed revision (14 seeds), no confirmation of reads (51), no comparison after the checksum (53), no replacement of a failing member, no restriction of a
lagging member's peers, and an election in the model that compares no logs. Without the check of a log's end, none of them lost a write, so the simulator now checks directly that no member starts on a log that ends before its marker.

[simulator.md](../docs/development/simulator.md#the-store) has the current run. Forks of unprotected writes remain: preventing them needs a protection for every token, or no service while a voter is down.

## Health

An alarm of a removed member blocked every write while health was `ok`, because health listed the known causes. The store now keeps the outcome of its latest commit and protection, and probes with a put whose condition
never holds: every 30 s, and every 300 ms after a failure. A deletion would not do, because etcd accepts it under a space alarm. While protection fails, a submission gets 503 at once instead of after 10 s.
