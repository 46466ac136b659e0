# A mirror, compare-and-swap writes and one assigner

## Problem

Three coordinators must agree on requests, owners and tokens through etcd, whose calls can time out with an
unknown outcome. A killed owner's streams must resume within 3 s even if it led etcd. A burst of 25 must
split 9/8/8, because a coordinator's link is the bottleneck.

All figures are from the `tiny` preset on a shared 32-core AMD EPYC virtual machine with load averages of
30 to 70. Compare them with each other only.

## Decisions

**Level-triggered writes.** No code looks at whether a transaction succeeded. It waits until the mirror has
the returned revision, or for 2 s, and plans again from the mirror. Success, a failed condition and an unknown
outcome are then one path. etcd holds a proposal that it forwarded to a dead leader for seconds (the first
real-etcd tests each lost 4 s, the client's timeout, to this), so an attempt also ends when a read shows a
higher term.

**Separate keys for assignment, tokens and outcome.** With one state key per request, a cancellation would
race the owner's token commits, and on a slow disk could lose every time. Now it conflicts only with another
outcome. Tokens are in chunks of 128, so a commit rewrites at most a few hundred bytes per request.

**One assigner.** The options, of which only the last was built:

| Option | Why not |
|---|---|
| The accepting replica chooses | Three replicas with slightly old mirrors do not reach 9/8/8 |
| The etcd leader's coordinator | SIGSTOP of a coordinator leaves its etcd member leading, with nobody to assign |
| The lowest id that has the store and hears a majority | Chosen. It costs one more commit before the first token |

With a broken link between two coordinators, each would suspect the other and take its requests, so the third
relays their heartbeats.

**Heartbeats, not leases.** A lease cannot expire while etcd elects a leader, so detection would start after
the election. With heartbeats the two overlap. The largest gap after killing the leader was 1.24, 1.27, 1.33
and 1.34 s in four runs, including the election and the takeover. I took that for the election. It was a bug: two
reads of the clock made every heartbeat look relayed, so a closed connection was ignored and the 1 s timeout
applied. Virtual time does not advance within a task, so no simulated test could see it; a log did. After the fix
the gaps were 1.03, 0.78 and 0.67 s, at a lower load average.

## etcd's CPU load

The first version cost each member a quarter of a core, which it shares with a coordinator. Each row is one
run of a 25-request burst, with commits every 50 ms:

| Change, alone | Idle | Under load | Peak memory | Disk writes |
|---|---|---|---|---|
| None (`GOGC=50`, `GOMAXPROCS=2`) | 5.9% | 23.8% | 50 MB | 0.80 MB/s |
| `GOGC=100` | 6.2% | 21.5% | 67 MB | 0.77 MB/s |
| `GOGC=200` | 5.1% | 20.8% | 82 MB | 0.77 MB/s |
| `GOMAXPROCS=1` | 4.8% | 22.1% | 44 MB | 0.82 MB/s |
| `--backend-batch-interval=1s` | 5.7% | 25.1% | 46 MB | 0.53 MB/s |
| The last three together | 4.4% | 16.2% | 82 MB | 0.47 MB/s |

I guessed that the idle load was a TLS handshake per call. It was not: connections were reused, and with the
coordinators stopped the members still used 2.3%. A call through the JSON gateway costs about 2 ms, so the
lever is the number of calls. With commits every 100 ms, probes every 500 ms instead of 200, `GOGC=100`,
`GOMAXPROCS=1` and the 1 s batch, a member uses 2 to 3% idle and 7 to 15% under load. That last figure is from
the load tool's sampler, and I did not measure the two interval changes separately. The price is a p99 token
gap of about 120 ms instead of 60 ms, on a model that is faster than the commit interval.

## What failed

- The refusal timeout first restarted whenever the owner processed any token. The simulator found 24 seeds in
  3,000 where too many liars in attention rounds made each owner recompute, pause and hand over, forever. Only an
  answer token counts now.
- Calls failed at once while the mirror reloaded. They now wait for it.
- Evidence was on the accuser's disk only, so wiping that coordinator lost the proof of an exclusion. Files are
  now copied between coordinators. They can reach 64 MiB, which rules out etcd.

## The tests can fail

| Change to the source | Tests that failed |
|---|---|
| Acknowledge before the commit | `AcknowledgesOnlyAfterTheCommitAndItsProtection`, `NeverAcknowledgesWithoutAMajority` |
| Acknowledge without `ProtectRevision` | `AcknowledgesOnlyAfterTheCommitAndItsProtection` |
| Commit tokens without the assignment's condition | `FormerOwnersLateCommitIsRejected`, `FinishesEveryAnswerUnderDiskStallsAndCompactions` |

## Measurements of version 0.1.0

All figures are from a local station on the `tiny` preset, on a shared AMD EPYC virtual machine whose
cores were oversubscribed. None is from a real board.

| Measure | Result | Method |
|---|---|---|
| Largest token gap when the etcd leader is killed under 25 streams | 0.67, 0.78, 1.03 s | `scripts/load generate burst --preset tiny --no-faults --kill-leader-at 0.4`, seeds 1 to 3, then `scripts/load run` |
| One member's CPU and memory in those runs | 9 to 15% of a core, 46 to 55 MB | The same |
| Acknowledgement with three voters, p50 and p99 | 43, 78 ms | 200 sequential streaming requests, timed to the response header |
| The same with two voters | 36, 53 ms | The same |
| Peak memory with 10,000 retained requests | 121 MB for etcd, 65 MB for the coordinator | 12,000 requests of 513 prompt tokens; `VmHWM` |
| Disk in that state | 139 MB | `du` |
| From a start in that state to `/healthz` | 2.3 s; 8.1 s from an empty disk | One run each |
