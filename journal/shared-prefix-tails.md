# Computing the tail of a shared prefix once

## The problem

The benchmark reported `prefilled 4552 (necessary 4552)` for a burst, so no prefix seemed to be computed twice. But `necessary` had the product's own limit built in: users shared only full blocks of 64 positions.
A trace of the passes showed that each question after a prefix of 673 tokens started at position 640. Over 12 seeds of `burst` at 70% of its lengths, these repeated rows were 118 to 1,342 of about 4,400, and 15% on average.

Only the `system_prompt` had a shared tail, because its warming job ends exactly at its end.

## The design

The pass that completes a shared prefix publishes the prefix's positions after its last full block as a [tail](../docs/design/cache.md#prefix-reuse). The message and the key are those of the system prompt's tail, so a node of 0.5.0 uses it too.

| Question | Chosen | Not chosen, and not built |
|---|---|---|
| When is the tail copied? | Between the chunk's verification and its commit. The commit releases the 8-bit form of a block that the question has filled | Ending the chunk at the prefix's end, which costs a pass |
| Who waits for it? | The owner's other prompts, and only for a prompt that is in the same plan. No cycle of waits is possible, and the prompt that goes first anyway is the producer | Waiting as for a block: a session in a lookup can wait for a peer that waits for this owner |
| Do other owners wait? | No. They usually get the tail with the last block. In 4 of 21 bursts they repeated 33 to 153 rows | A query for tails, which adds a round trip to every short prompt |
| What if no memory is free for tails? | Nobody waits, because each pass would then take only one prompt | |
| A prompt with only the start of a shared prefix? | It publishes a tail from 64 matching tokens on. Fewer would show how unrelated prompts begin | |

## The gain alone

These are alternating bursts on one running station: 14 boards, 4 layers of `13b`, AVX2 on a shared Emerald Rapids, gigabit links, two liars, stalls, and answers of 100 tokens. The target time of a pass was scaled to 4 layers.
The tokens of one further burst with tails were compared with the reference, and were equal.

| Seed | Prompt rows: before, after | Last first token, s: before; after | Median first token, s | p99 completion, s |
|---|---|---|---|---|
| 61107 | 4,552, 4,009 | 10.0, 9.9; 8.6, 8.1 | 7.5, 7.9; 6.6, 4.6 | 15.5, 15.6; 14.1, 14.3 |
| 7 | 3,784, 3,129 | 9.2, 10.3; 8.3, 7.6 | 6.7, 7.1; 4.9, 5.5 | 14.9, 16.2; 14.2, 13.8 |

Prompts alone run at 53 rows/s on 40 layers there, so 543 rows are an estimated 10 s of a burst. A single question after a cached shared prefix saves 32 rows on average.

## The cost

A tail has up to 5.4 MB on `13b`, and goes to each peer once. It takes one of the 32 entries that also keep the tails of conversations.
`cached_tokens` now shows token by token, and not block by block, how far an earlier prompt has followed a listed prefix. The manual already requires that every user may know those texts.
