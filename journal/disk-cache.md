# Resuming after a power cut

## Problem

Cache blocks were only in memory, so a power cut made every answer recompute its context: an estimated 5 minutes at the peak of `13b` on real boards, and 23 with long sessions.
Recomputations also went before every new prompt. On `tiny`, with 25 answers of 840-token prompts and throttled devices, a new question of 20 tokens waited 13 to 16 s for 22,000 recomputed tokens.

## The order of recomputations

| Option | Result |
|---|---|
| Rank recomputations like prompts, by admission plus length | Not built. All 25 are admitted at once, so a question that arrives after one context's worth of rows ranks behind all of them |
| Short prompts always first | Not built. A stream of them starves the answers |
| **Short prompts first, with a lead of at most 1,024 rows** (57ab7912) | By itself, the question waits 0.4 to 1.2 s instead of 12.9 to 15.6 s. The last answer resumes after 20 to 30 s instead of 18 to 20 s, because it now follows the new prompts |

A takeover of up to 128 rows stays first, so a failover is not slower.

## What to write, and where

These were compared by calculation, for one narrow block of `13b`.

| Option | Coordinator's card | Each device's card | Why not |
|---|---|---|---|
| The owner writes the plain block | 3.0 MB | 0 | Five times the writes on the cards that etcd syncs to, and all shares must be encoded and sent again |
| Metadata encrypted on the devices | 0 | 0.5 MB, and 0.59 MB on at least f + 1 | It would survive a coordinator's loss, but crosses the owner's link f + 1 times, and needs a search among liars |
| The standby writes the metadata too | 1.2 MB | 0.5 MB | Twice the wear, only for a coordinator that stays down after the cut |
| **Devices write their shares, and the owner the metadata** | 0.59 MB | 0.5 MB | Chosen. Nothing crosses the network twice |

## Decisions

- **Nothing is loaded at the start.** Files are found by block name when a session needs them, so the memory plan, admission and the lookup between owners apply unchanged.
- **Keys derive from the block's name.** A plain share on a stolen card would reveal tokens: a systematic share of layer 0 is a function of each token alone. A key that a device stores protects nothing,
  and one station-wide key would stay valid for every deleted request. A block's name needs the user and the text, so a file is closed once its request has left the store.
- **The coordinators choose the blocks.** With only a budget on each device, devices would drop different blocks, and wear their cards for blocks without a quorum.
- **Any rise of a failure count deletes all files.** Deleting by provenance would need it in the index, for an event that is rare. The index keeps the counts, because each coordinator had saved only its own.
- **No fsync for block files.** They are authenticated, so a torn one is only a miss. The writer waits for the data's write-back, which keeps the card's queue short.

## Measurements

Zen 5, a shared and busy virtual machine; three alternating runs of each, on `tiny` as above. Seconds count from the restart of all 14 boards.

| | Median answer resumes | Last answer | Recomputed tokens, of about 22,200 | New short question |
|---|---|---|---|---|
| 0.4.0 | 10.5, 10.7, 5.6 | 18.2, 20.2, 19.8 | All | 14.2, 12.9, 15.6 |
| The order alone | 7.4, 12.2, 12.2 | 20.4, 21.6, 29.8 | All | 0.4, 0.5, 1.2 |
| With the disk cache | 2.1, 2.2, 3.1 | 2.6, 2.8, 4.1 | 828, 812, 884 | 0.3, 0.3, 0.4 |

A further round fell into an overload of the machine, in which the first prefill took 79 s instead of 18 to 21. The disk cache then recomputed 1,440 tokens, and the last answer took 62 s. The other two versions did not finish that round.

The roofline of a resume is the card. 25 sessions of 4,000 tokens are 0.87 GB for each device, which is an estimated 10 to 20 s at 40 to 90 MB/s, after the shards. No card was measured.

A station of 0.4.0 was upgraded in three steps, with a power cut after each. With 5 of 11 devices upgraded everything was recomputed; with all devices and one coordinator, that one's answers resumed; then all did. All 27,000 tokens equalled the reference.

## What failed

The first simulator run of 4,400 seeds found two faults of the design.

- A lookup waited for the index to be read, so a card that hung from the start delayed a takeover by 4 s. Lookups now never wait for that, and are repeated when a disk becomes available.
- After a bit flip and a power cut of the devices, a prompt waited forever without a pause. The seed no longer reproduced on the next build, but a unit test with a damaged storage name did: the load is answered, and the answer never reaches its block.
  Such a block now counts as answered.

The fuzzer's first finding was its own: with a fixed key, it copied a valid file out of an earlier input's comparisons.

About 1 in 1,000 of the new seeds still fails in the token gap beside a sick coordinator, in a re-encoding, or in the quorum audit at the start of a probation. Those that were traced involve no disk.
