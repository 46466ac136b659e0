# One cluster version in place of capability checks

## The problem

Up to 0.4.0, each coordinator inferred from heartbeats what its peers could decode, and each new feature added a check: `CanDecode`, `CanServe`,
`IsFirstMajorityUpgraded`, `MayGetFormerMaskRequest`, `IsIdempotencyIndexSupported`, a disguised model digest, and a rewrite of waiting requests to
the new mask. Seven known issues came from older programs that ran beside newer ones, and four from old data that was reinterpreted. A design review at
0f04fac counted about 370 lines of such code: 125 in the drains, 30 in the pause reasons, 110 in the control plane, 50 in commands, 40 in the store and 15 for peer stations.
Only 0.1.0 had an archive of stored data; the other releases were checked by live upgrades in a stage of about 35 minutes.

## Options

| Question | Option | Verdict |
|---|---|---|
| Which releases run together | All, as before | No. Every pair of releases has its own failures |
| | Only the previous one, with a stored version as in etcd | Chosen. Older stations stop, upgrade and start |
| A dead coordinator | It blocks the raise until it is replaced | No. Structured requests, and any command that needs the new version, would wait for a spare board |
| | It blocks for 2 minutes, and is refused by the store if it returns | Chosen. The time is a guess that exceeds a reboot; no board was measured |
| How 0.4.0 is kept out | A new key | It ignores unknown keys |
| | A value of format 2, under a key that sorts first | Chosen. Under a later key, it could first meet a new enum value, take that for damage and delete its replica |
| A new structured request at version 4 | 503, as in earlier upgrades | A client with one address gives up after its few retries |
| | Store it with a disguised model digest | 0.4.0 answers 410 for it, and refuses it as the assigner. Preventing that was `IsFirstMajorityUpgraded` |
| | Hold the submission before its commit | Chosen. It is one line in the submission's plan, and 0.4.0 never sees the request |
| A masked request without a token | Convert it | No. That was the known issue of the retained grammar: the answer matched neither release |
| | Finish it on 0.4.0, or refuse it | Chosen |
| Masked requests in a drained station | The command lifts the drain and restores it | No. An interrupted command would leave the operator's drain ended |
| | The assigner exempts them from the drain | Chosen. A station with one coordinator has no upgraded assigner, so the command asks for `codedlm resume` |
| The snapshot | etcd's own, or all keys | No. It would keep users' prompts beyond their retention |
| | All keys but the requests, before the raise | Chosen. After the raise, a full disk would hold all writes |

None of the rejected options was built. The verdicts come from reading the code of 0.4.0.

## What went wrong

- The first archive of 0.3.0 reproduced the retained grammar: a queued request for a schema got other tokens than its finished twin. It is now refused.
- A test of the registry required that a write from an isolated coordinator is never applied. The simulated store applies one in four such writes
  late, and the version's transactions changed the random draws. The test now requires that the key's state agrees with the store.

## What remains

A station without working devices whose peers are all upgraded cannot finish its masked requests, and refuses them.
[upgrades.md](../docs/design/upgrades.md) describes the design.
