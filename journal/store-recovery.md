# Markers and witnesses for a rolled-back coordinator

## Problem

Coordinators 0 and 1 commit a write while 2 is down. Then 0 dies, 1 returns on an older copy of its disk, and 2
returns. `UnsupervisedEtcdLosesAnAcknowledgedWriteAfterARollback` reproduces the result on etcd 3.4.23: the two
elect a leader, and the write is gone. Yet an honest 1 and a lagging 2 must restart after a power cut. The two
cases look the same from inside the pair, so something outside it must remember.

## Options

Only the last was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| Restart only with all three voters | Losing one coordinator and then the power stops the station for good |
| Acknowledge only when all three have the write | No acknowledgement while one is down |
| Always rejoin as a learner | Needs a live leader, which a power cut removes |
| Start both, and compare the revision with a witness afterwards | The election has already forked the history |
| Force a new cluster from the best disk at each cold start | Drops entries above the synced commit index (see below) |
| A witness write for every acknowledgement | 14 SD card syncs per request, and no acknowledgement with 8 devices down |
| Markers, with witnesses only when a voter is missing or slow | Chosen |

A member's revision cannot be read without a quorum, so each voter syncs a marker. Witnesses learn a revision
only after two markers have it. Otherwise an honest pair could fail to prove a witnessed revision.

The quorums are r = k + f = 10 and w = n - k + 1 = 7, so r + w > n + f. A smaller w would need more devices for a
restart than a round does. A device keeps the last record of each coordinator, not the highest of all. A store
that starts again from nothing then overwrites the old records, with no epoch number.

An acknowledgement took 43 ms at the median with three voters and 36 ms with two voters and witnesses; on
tmpfs, 15 and 12 ms. The machine and its disk were shared and overloaded.

## What failed

- **A marker after a read.** A linearizable read proves that the member has applied a revision. But with two
  wiped disks, `--force-new-cluster` on the survivor lost the last acknowledged write: etcd syncs its commit index
  only with the next entry, and the option drops what lies above that index. The marker now follows a write that
  changes nothing.
- **Learners that replay the survivor's log.** In random fault runs, the mirror checksum reported three times that
  a survivor differed from its two copies. The cause that fits: its database held an unprotected write that its
  truncated log did not. The survivor now takes a snapshot and restarts before it admits anyone, so learners
  copy its database. `CopiesOfASoleSurvivorIncludeItsLastAppliedWrite` failed in 2 of 3 runs without this, and
  has passed every run with it. One of those divergences also stalled streams for 30 s, because the report came
  while a member was a learner and was dropped. It is now kept.
- **Defragmenting only when it would help.** I skipped it while the used size was high. But etcd frees pages only
  on later writes, and a space alarm blocks writes, so the size never fell.

A rejoin takes either 1 to 3 s or about 8 s. The difference matches etcd's 6 s request timeout, probably for the
learner's first proposal; I did not confirm that. The other two coordinators serve meanwhile.

## Checks

| Check | Result |
|---|---|
| Four runs, 17 minutes in all, of random coordinator faults under load: kills, pauses, wipes of one or two disks, rollbacks, overwritten database and log bytes, and power cuts combined with those | 1,108 requests, no promise violated. These runs preceded the snapshot fix |
| The same for 200 s after that fix, with four wipes of two disks | 372 requests, no promise violated, no divergence |
| All three data directories on one 900 MB tmpfs, filled to 100 MB free and then completely | New requests got 429. etcd exited and was restarted. The three running answers completed, and a request was accepted 0.6 s after space was freed |
| Ignoring the witnessed revision in `FindRequiredRevision` | `RolledBackAndLaggingMembersWaitForTheCurrentOne` fails |

These power cuts are SIGKILL, so the page cache survives them.

## A loss on all three voters

With all three markers present, the start policy used to ignore the devices. One lagging, one empty and one old
disk then agreed on an old revision, and a revoked key worked again.

| Question | Options | Choice |
|---|---|---|
| How long three voters wait for devices | Forever is the safest, but a station with five dead devices could no longer delegate after a power cut, and a new station has no device. Not at all serves a revoked key whenever the coordinators boot first | 20 s, and then a late check. Nobody writes to the devices until that check is done, so any higher record proves a loss |
| How an accepted loss outlives old records | Overwriting the records fails, because a liar can replay one and stop the station at each cold start. Raising etcd's revision past the lost one takes one write per revision. A longer record would be ignored by coordinators of commit 3606959 | An epoch in the high 20 bits of the marker. Files and records keep their format |
| How the others follow the newest disk | Catching up through Raft would let the lost disk return with a longer, forked log | They count as empty, so the existing sole-survivor path runs |
| When the devices learn a revision that all three have | Every 30 s missed a revocation just before a restore | After the acknowledgement, at most once a second |

Two more paths led to the same loss. A member that was only cut off stays trusted, and became the sole survivor
beside two empty disks without any look at the devices. And a marker above the data's revision was only logged.

## Three stores that did not recover

- **A second swap beside a learner.** The learner has data but no vote, so the one voter left was not the sole
  survivor. A member without a marker has confirmed nothing, so it now gives up its data after 8 s without a leader.
- **A cloned disk.** etcd takes its member id from its log, so the clone ran as the original and published its own
  name for that member. The leader matched members by name, and removed the original. An owner file now stops the
  clone before it starts. For data without one, the id in the log's header is looked up in the leader's member list.
- **Large values.** A page of 1,024 keys exceeded the 128 MiB limit of a response. Shrinking the page after an error
  is not enough, because the mirror starts again from the first key, where small values make the page grow again. The
  client repeats the same page with one key. A watch that catches up had the same fault, and now asks for fragments.
