# Attrition: spares, probation and re-encoding

## The problem

Two scripts accumulated faults on a station of 14 boards (n = 11, k = 6, f = 2), and repaired none.

- Killing one device after the other stopped the station for good at the fourth, although six boards hold `13b` at k = 4.
- Five one-off errors and one death stopped a station of 13 healthy boards, because an exclusion was permanent.

With `tiny` and a failure timeout of 5 s, both scripts now end with every probe answered: down to 6 devices, and after 9 errors and a death. All 129 answers equal the reference.
[attrition.md](../docs/design/attrition.md) has the resulting rules.

## The quorum with devices on probation

E devices are excluded or on probation, and p of them are on probation. The old rule, k + max(0, f - E), spends the liar budget on exclusions.

| Quorum | Verdict |
|---|---|
| k + max(0, f - (E - p)), which treats a probation as a reinstatement | Rejected. With E - p >= f the quorum is k, so a device that has lied decides a share alone, and only the secret check remains |
| k + max(f - E, 0) + p | Rejected. Each probation adds one device and one share, so none ever gains a margin |
| k + min(f, max(f - E, 0) + p) | Safe, but three devices on probation that die leave the quorum 2 higher than without them |
| For each result, the better of the strict rule and k + f | The best margin, but the collector and the tile planner would each need two quorums |
| **Each coordinator uses one of those two rules at a time** | Chosen. It has the same margin. The pool reports no exclusion while it uses devices on probation, so no code of the rounds changed |

Each of the two rules is safe by itself, so disagreement between coordinators needs no protocol. A mutation that restores the first row fails the simulator's quorum check in 12 of 200 attrition seeds.

The cost is that the first f probations gain nothing. In the script, the fifth exclusion leads to three probations at once. Cache blocks that only k devices hold also lose their quorum when the rule changes, so the
rule lasts for at least 60 s.

**The known-answer test.** Encoding a shard on the coordinator would read the whole model for each device, and a sample of matrices would miss a flipped bit in one shard. The weight keys already give each share's fingerprint, so the test
covers every matrix for k dot products each. A failed test cannot be final: in the script, as with a hot board, the fault outlasts the exclusion by a second, and the first test fails.

## Where k is stored

| Option | Verdict |
|---|---|
| A new generation of the spec, rolled out all at once | Rejected. It restarts all coordinators, and so the store, when the station is weakest. Manual hosts and `up` have no agent. Each change outdates the operator's directory, and the simulator runs none of it |
| Also lower n, and renumber the slots | Rejected. It needs new certificates, and gains nothing: absent slots cost no memory |
| **A change in the maintenance record, which the engines follow like a model** | Chosen. No process restarts, and one conditional write is the whole decision |

The first option has a further flaw. The store's witnesses need n - k + 1 devices for a write and k + f for a read, so a read with a lower k can miss a write made with the higher one. The quorums
therefore keep the configured k. Six of 11 devices cannot supply both for any k, so such a station needs all three voters after a power cut. Changing the set of witnesses would lift that, and needs a joint quorum in the store's recovery.

Adding or removing boards still goes through the spec and `--all-at-once`, because n is in the witness quorums and in the certificates' range.

**The target margin.** A margin of 1 was the first guess. At that margin two liars pause the station for good: no result is accepted, so neither is excluded. The target is therefore the number of liars that remain.

## Serving during the change

The largest token gap of six running answers, on three shared cores of a busy Zen 3. Each figure is one run.

| Model and change | Design | Gap |
|---|---|---|
| `tiny`, k from 2 to 4 | All engines stop, and the devices change after 5 s | 5.9 s |
| The same | One coordinator goes first, and the devices stage their shards | 1.8 s |
| `small`, k from 6 to 5 | The same | 4.0 s, as long as the slowest first token |
| `small`, k from 6 to 4 after five deaths at once, with memory for one code | The pause, including a failure timeout of 5 s | 15.6 s, without a refusal at a refusal timeout of 10 s |

A device that serves both codes at once would avoid the failover, but would have to divide its cache memory. Staging to the disk would also shorten the pause of `13b`, whose two codes take 3.9 GB or more. Neither was built,
and a re-encoding of `13b` has not been timed.

## What the simulator and the review found

- At first only the coordinator of the store's leader decided. Seed 8,000,001,569 paused that coordinator while its store member kept leading, and six devices that had passed their tests got no probation. Now every coordinator decides.
- A coordinator that wakes from a pause then reports dead devices as ready for 3 s, with an hour of presence on its timers, and would raise k at once. A gap in its observation now resets those timers.
- A model change first blocked a re-encoding. That change ends only when a coordinator can answer, so a station that lost devices in it would have waited forever.

## Spares for coordinators

Only the operator's directory can certify a coordinator. Giving the coordinators that key would let a stolen one create others, so the command stores one certificate for each coordinator in advance, for the spare's own key.
The price is that they expire and go out of date, and the operator must then repeat the command.
