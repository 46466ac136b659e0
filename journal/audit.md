# Auditing every answer

## The problem

One coordinator could change an answer unnoticed. The self-check tests fixed inputs every 5 s, so it misses a core that fails now and then, and a modified program passes its own
checks. The documented replay, `reference` on a request's body, compared nothing: it exited with 0 for an edited answer, for another model, and for an export whose bodies had expired.
The target was that no single board of any role changes an answer unnoticed, at no more than 2% of the main job's p99.

## Who audits

| Option | Result |
|---|---|
| One other coordinator, and a third after a mismatch | The first plan. It assumes that the auditor had no part in the answer. But a lone question's prompt is spread over all three, and the system prompt's blocks come from any. A tampered helper could poison a slice and then confirm the answer as its auditor |
| The same, with a second auditor only if the first is a producer | Sound only if provenance is, and a tampered peer writes the stamps of the blocks that it sends. The owner would also have to sign in each commit. It saves nothing for a spread prompt, the usual case |
| **Any two coordinators replay privately** | Chosen. Failovers, helpers, cached prefixes, peer stations and a station with one coordinator down need no case of their own. It costs two prefills, on two links at once |
| Auditing a sample | The design review proposed it, because an audit doubles the rows. A station is idle for most of the day, so all answers fit |

## Where a replay keeps its cache

An ordinary session with a scope of its own needed the least code, but its blocks would go to the devices and evict users' prefixes there, and shared prefixes ignore the scope. A replay therefore
seals its blocks as usual and keeps them outside the cache: 2.9 MB for 64 positions on `13b`. A request whose blocks exceed two thirds of the cache memory cannot be audited.

Each row of the answer is a row group of its own, so the lanes needed no change to give logits for every row. The price is that those rows attend one after the other.

## Blame

Two replays prove that an answer is wrong, but not who made it so.

| Option | Result |
|---|---|
| Blame the owner | Wrong whenever a helper's slice or a peer's block was the cause |
| Compare checksums of each slice with the replay | Exact, but every block would have to carry the producer of each position, signed |
| Intersect the suspects of several failures | Faults on A and on B, with suspects {A, C} and {B, C}, blame the honest C |
| **Blame a sole producer; otherwise purge all suspects and stop sharing cache data** | Chosen. A lasting fault is named by the next failure, often the correction. A single glitch costs 25 answers without helpers |

## Which mode is the default

One question of 600 tokens with an answer of 100, on `13b` with two layers and 14 devices. These counts are over all coordinators, and do not depend on the host's load.

| | Weight rounds | MB from the devices |
|---|---|---|
| The answer alone, twice | 1,015 and 1,015 | 92 and 93 |
| Its idle-time audit afterwards | 478 and 478 | 178 and 172 |
| The answer with a required audit | 1,529 | 273 |

The coordinators' links bound the main job, and a required audit triples their bytes. A lone question also loses the links of its two helpers. Neither can cost under a tenth, so the idle-time audit is the
default. That is an inference from the bytes: the host was too busy for timings. `scripts/benchmark --measures audit burst` times both modes.

The idle-time audit starts no round while a foreground request is active. The main job pays for two further keys in each submission, and for the replies to one abandoned pass.

## Tests

In 1,670 simulator seeds from 4,000,000,000, every wrong answer was flagged, no right one failed, and no honest coordinator was put in quarantine. A first run of 400 had 453 failed audits,
199 quarantines and 133 separations of the caches.

## What failed

- The first correction went to the coordinator that its own transaction had put in quarantine, because the views were up to 100 ms old. The mirror's change now refreshes them first.
- The property test of the verdict found that a faulty auditor could fail a right answer, by objecting to the prompt while claiming not to have checked it.
- Idle-time audits first ran only on ready coordinators. In 22 of 400 simulator seeds, damaged memory impaired two of them, and the audits waited. Impaired ones now audit if no other can.
- In 11 of those seeds, a device lied about a block that the faulty coordinator had miscomputed. Its exclusion is just, but the evidence fails offline, where the right block is computed. This was [fixed later](bugs/miscomputed-block-evidence-fails.md).
- A batch first kept the station busy, so nothing was audited for its duration. Background requests no longer count as work.
- A quarantine replaced the reason by which a drain is recognized, so an upgrade would have waited for that coordinator forever.
- Without a digest of the parser's settings, a changed `system_prompt` would have made honest coordinators outvote each other during a rollout.
- Audits between two measures of a benchmark would compete with its kernel rooflines, so `scripts/benchmark` turns them off unless a variant names the key.
