# A watch that resumed at the compacted revision missed that revision's deletions

An independent tester of the store's repairs (a model) and a developer (a model) each found it. A non-voting coordinator of a quiet station was
cut off for two minutes, in which a finished request expired. Afterwards it answered 503 until another coordinator wrote.

## Cause

etcd refuses a watch from below the compacted revision, and accepts one from exactly that revision, although it has already dropped its
deletions. An idle station's last write is usually the deletion of expired requests, and etcd compacts up to it. A mirror that had missed only
that write would receive nothing, and would never be current until another write showed the gap. If the write also changed an assignment, the
mirror would keep the deleted requests, and its checksum would make an intact member look damaged.

## Fix

Each watch starts one revision earlier, and drops that revision's events. etcd then refuses it, and the mirror is loaded again.

## Cost

A new watch receives one revision twice.

## Tests

`CompactionTest.WatchFromTheCompactedRevisionFails`.
