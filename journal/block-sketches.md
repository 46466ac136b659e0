# The memory of sketches and of the LM head

## Problem

A `13b` block had 545 kB of metadata, of which 494 kB is its sketch, on its owner and on its standby. That is 608 MB on each coordinator at 25 x 4,000 tokens, and 785 MB
for `14b` with the narrow cache's mean keys. The `14b` plan also reserved 779 MB for results of the LM head, and 14 boards admitted only 18 such sessions.

## Sketches

A check with an error of 2^-60 for any query needs 61 bits for each key channel of each set of blocks that is checked by itself. For any weights, it needs 61 bits for each
value position. So the 164 kB of the values cannot shrink, and the 328 kB of the keys only by covering more blocks. The sizes are computed, and only the last option was built.

| Option | kB for a narrow block, on owner and standby together | Assessment |
|---|---|---|
| A sketch for each block, on both | 1,174 | |
| One key sketch for 8 blocks | 600; it saves 320 to 444 MB | A round must cover whole groups. A prompt that branches inside a group needs sketches that were dropped. A block's metadata is no longer complete by itself, and version 1 needs the old form beside it |
| One key sketch for a session's non-resident blocks | About 520 | Each eviction and promotion changes it, for every session that shares the block |
| Encrypted sketches on the devices | About 190 | A takeover first downloads 140 MB for each survivor |
| No sketches on the standby, which fetches the blocks after a takeover | 680 | Answers pause for the 1.7 GB |
| **The owner drops the sketches of resident blocks when it lacks room** | 680 | No format changes, so it also serves version 1 beside release 0.4.0 |

A sketch is a function of the resident copy, and the metadata's last word is a checksum that covers it, so a derived sketch is verified for free. Deriving one takes 5.4 ms in 40 tasks.
Dropping them always would have made every eviction of an unused block pay that, so only the blocks of sessions are trimmed, and only while they do not fit.
The price is that a bit flip in a trimmed block cannot be repaired by a fetch alone. The block is retired, and the session's lookup gets it from the standby.

## The LM head

Only a row that gives a token reaches the LM head, and a session has at most one. The plan therefore charges four times the logits to each session: 2.4 MB on `14b`. It now also
reserves the shares of the 8 blocks that a pass can seal, 64 MB on `13b`, which had been left to the slack.

## Result

`codedlm plan --boards 14` for the owner of 9 of 25 sessions of 4,000 tokens:

| | `13b`: admitted, MB of blocks, MB of budget | `14b` |
|---|---|---|
| 0f04fac | 25, 2,926, 2,048 | 18, 2,340, 1,404 |
| With trimming and the smaller reserve, 8-bit cache | 25, 2,926, 2,148 | 18, 2,340, 2,097 |
| With the narrow cache too | 25, 1,666, 1,953 | 25, 2,000, 1,935 |

`13b` needs no trimming until a coordinator fails. The narrow shares, not the metadata, are what admits `14b`: its devices were full.
