# No coordinator of 0.4.0 beside newer ones

## The problem

A rolling upgrade starts only from the previous release, but the coordinators still had the paths for a store of cluster version 4 with live nodes of 0.4.0. Until its version was raised,
such a store dropped a request's cache partition, so end users shared a cache. It also dropped the priority, skipped audits, and refused files, batches, spares and models of a newer arithmetic version.

## Options

| Option | Result |
|---|---|
| Delete only the conditions | Rejected. A request could then be stored before the migration, in a store that 0.4.0 still loads |
| **No write and no assignment before the version is raised** | Chosen. Two conditions, in the write queue and in the heartbeat, replace those of each feature |

The raise waited for 2 minutes for a coordinator that was never heard. With the chosen rule, a station with one dead coordinator would have served nobody for that long.
A store without a version therefore waits only for a majority, and for a running coordinator of 0.5.0, which raises it to version 5 itself. A coordinator of 0.4.0 that was left running holds nothing back.

## Cost

If no coordinator can save the snapshot, such a store now takes no request, whereas it continued at version 4.

## What stays

| Code | Reason |
|---|---|
| The refusal of an unfinished masked request, and the format of a finished one | They are stored data |
| `mask_version` in a peer station's offer, and `is_upgraded` in `/v1/spec` | Release 0.5.0 requires them |
| The handling of a board whose agent has version 0.4.0 | A spare card can have an old image |
| The registry's exchange with a station that sends no priority summary | Its records are revocations, which should reach every station of a cooperative |

## Tests

`UpgradeTest` starts this release on a store of version 4, and `tests/releases` opens the archive of each release. `ClusterUpgraderTest` now runs beside stand-ins for 0.5.0.
