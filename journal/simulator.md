# The deterministic simulator

**Problem.** The promises concern interleavings that real processes rarely produce and never repeat.

## Decisions

- **Production code behind `EventLoop`, `Transport` and `KeyValueStore`.** Simulating etcd itself would
  need a second Raft implementation that proves nothing about etcd, so the store is a model of its
  contract, and its recovery is tested against real etcd.
- **Profiles, not one distribution.** Under arbitrary faults almost nothing can be required before
  healing. Profiles within the budget can require completion and a gap bound, and the collusion
  profiles aim at the Freivalds check and the repair path.
- **A quorum auditor.** With the Freivalds check on, disabling the quorum rule changes no token, so
  comparing with the reference cannot detect it. The auditor recomputes LM head shares and counts.
- **A real model of the smallest size.** A fake model would not exercise the sketches or the evidence. A seed
  takes about 80 ms of CPU on a shared AMD EPYC machine. The profile is flat (event heap 9%, malloc
  about 15%, no kernel above 2%), so it was not optimized further.

## Bugs found

Seeds are those of the commits at the time.

| Seeds | Symptom | Cause | Fix |
|---|---|---|---|
| 24 of 3,000 | With more than f liars in attention rounds, a request was not refused | It moved between owners; each recomputed some tokens, which counted as progress | Only an answer token is progress |
| 38 of 3,000 | A recovered device stayed `unavailable` on an idle station | Only a well-formed share cleared the malformed flag | The flag expires |
| Seed 1,211 | One block was recomputed at every tick, forever | No backoff after a failed cache round | Exponential backoff |
| 2 of 4,000 | A round waited 200 ms for one stalled device | The hedge timer started only after half a quorum had answered | The timer also starts with the round |
| 2 of 4,000, then 1 of 15,000 | A refusal came after more than three times the timeout | Each new owner needs 3 to 13 s to report the pause, and that time did not count | Up to 15 s counts when a pause returns |

## The runs of 100,000 seeds

No run had a wrong token, a lost request or a false accusation.

| Version | P6 gaps over 150 ms | Late refusals | Diagnosis |
|---|---|---|---|
| 1c7f48f, stopped at 30,000 | 1 | 0 | With a quorum of 1, the sole target set its own hedge time |
| Shortly after, with at least two targets; stopped at 90,000 | 5 | 0 | The three examined had no spare share and a device on a slow link that answered before the hedge |
| 26ef619: slow devices are demoted | 39 | 2 | The fix made it worse: healthy slow devices tied with a paused one, which was then asked in every round |
| 26ef619 with slow devices before overdue ones | 19 | 3 | Devices demoted for one timeout still tied with it |
| 26ef619 with the change of 2c8ff32: slow, then demoted, then silent devices | 0 | 3 | A write to a device that was later excluded stayed pending forever, so a peer's prefix lookup waited 30 s and reported no pause |
| 973ee7d: a pending write expires after 2 s | 0 | 0 | |

Every run used the same seed range, so the last is not an independent sample for these fixes.

## Wrong guesses in the checks

- The first P6 bound, 500 ms, hid the hedge bug. A histogram of 667 seeds showed every gap under 90 ms
  except three of about 200 ms, so the bound became 150 ms.
- The first P4 check required every request to end within 42 s of an outage's start. That is not the
  promise: answers that need no coded attention keep advancing, slowly. The check now requires a
  token or a refusal every 42 s. The bugs above still failed it.
- The auditor judged both halves of a split round by the exclusions at the end of the pass, and so
  rejected 2 of 3,000 correct runs. It now judges each half at each change.

## Mutations

Failing seeds of the 170 that each test runs, from `scripts/test-mutations`:

| Disabled | Seeds | First violation |
|---|---|---|
| Freivalds check | 66 | P5, an honest device accused |
| Score sketch | 5 | P5 |
| Value sketch | 6 | P5 |
| Repair digest | 57 | P5, an honest device accused |
| Quorum rule | 170 | P4 |
| Commit before acknowledging | 150 | P3, request unknown |
| Digest of stored shards | 20 | P5, an honest device accused |

## Review of the corrected checks

A reader who wrote neither change checked both. The half-round correction was accepted. The corrected
refusal deadline was too loose: it summed the progress of all clients, so one request's tokens could
hide another's late refusal. The deadline is now per request, except in scenarios where a request can
be queued behind another. Seeds 0 to 2,039 pass with it; the 100,000 were not repeated.

## The 100,000 seeds of version 0.1.0

Seeds 0 to 99,999 all passed at commit 973ee7d, before the lanes and the corrected P4 check.
They checked 9,991,368 tokens and 82,827 evidence files, in
114 minutes of CPU time on eight 8-core AMD EPYC machines with 12,500 seeds each.
