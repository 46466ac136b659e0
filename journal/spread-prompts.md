# One prompt on all coordinators

## Problem

A token brings about 3.5 MB of replies to its owner, so one gigabit link limits a prompt to about 33 tokens/s. Commit
3606959 reached 24 to 25 while two coordinators idled. A token's keys and values have only 85 KB, so moving them is cheap.

## Options

Only the last was built. The figures of the others are estimates.

| Option | For | Against |
|---|---|---|
| By layers: each coordinator runs a third of them | A peer holds a third of the cache, and sends it once | The pipeline fills and drains: 8 passes of 128 rows take 10 steps, a gain of 2.4. A slow peer needs another division of the layers, and so a move of the cache |
| By chunks, with a mesh between the peers | Half of the relayed bytes on the owner's outgoing link | A layer can arrive before the request that explains it, and every link must work |
| **By chunks, relayed by the owner** | The peers lag by one layer each. Every pass can divide its rows anew. The owner commits an ordinary chunk, so sealing, standbys and memory checks are unchanged | A barrier after each pass, and a failure discards the whole pass |

A peer needs the context's blocks. Fetching them from the devices would leave it one pass behind for ever, because the
owner computes further blocks meanwhile. The owner therefore sends them. It does not ask first: it assumes that the peer has
them, and a refusal, which arrives within a round trip, says how many it has.

## Measurements

`13b` at 4 bits, gigabit links through the emulated switch, two liars and stalls, one core per node.

On the Zen 5 machine, with a load average of 50 to 100 on its other cores. These are single runs, not three alternating ones.

| Measure | Now | Commit 3606959 |
|---|---|---|
| Prompt of 1,000 tokens, tokens/s | 64.0, 61.9, 61.3 | 23.8, on 512 tokens, five minutes later |
| That prompt with 400 answer tokens | 80.4 s; the answer at 6.2 tokens/s | Not run; earlier 100 to 115 s |
| 4,000 tokens beside 6 answers | 131 s | Not run |
| Their gap before and during it, p50 / p99 / largest | 0.28 / 0.52 / 0.66 s, and 0.49 / 0.74 / 1.76 s | |

The busiest device used 97% of its core, polling included, and 16 to 18% of the prompt's rounds were hedged. The three
links would allow about 99 tokens/s.

On a machine with AVX2 only, the devices limit the prompt to 37 tokens/s. The owner waited for its peers for 3 to 11% of
each pass. Prompts of 100 and 30 tokens ran at 31 tokens/s, so short prompts are worth spreading too.

The small presets ran on that machine alternately with commit 3606959, and every answer equalled the reference. The
figures include the streaming rounds. The burst has 48-token answers and prompts of 40% of their length.

| Measure | Now | Commit 3606959 |
|---|---|---|
| `small`, gigabit: prompt of 1,000 tokens, tokens/s | 450, 469, 484 | 188, 185, 193 |
| `small`, gigabit: p99 completion of a burst, s | 10.3, 10.4, 10.3 | 12.9, 11.8, 12.4 |
| Its largest token gap, s; answers now yield to a burst's prompts | 2.3, 2.3, 2.2 | 0.4, 0.4, 0.4 |
| `tiny`, loopback: prompt of 8,000 tokens, s | 1.6, 1.7, 1.4 | 2.6, 2.6, 2.5 |
| The same beside one answer, s | 2.9, 2.5, 2.6 | 5.1, 4.3, 5.0 |

Sealing a block takes 19 to 36 ms of the owner's CPU. The six blocks of a pass are sealed at the barrier, which costs an
estimated 3 to 5%. Starting the peers' next slices before that was not tried.

## Rows beside running answers

A prompt of 1,400 tokens on the AVX2 machine, with a fixed limit on each coordinator that has answers:

| Answers | Rows | Prompt tokens/s | Median gap, during over before | p99 gap, the same |
|---|---|---|---|---|
| 6 | 16 | 11.2 | 1.24 | 0.8 |
| 6 | 31 | 12.2 | 1.24 | 1.0 |
| 6 | 64 | 23.2 | 1.89 | 1.5 |
| 6 | 128 | 25.9 | 2.43 | 3.7 |
| 1 | 31 | 21.8 | 1.53 | 1.4 |
| 1 | 128 | 32.0 | 1.76 | 7.1 |

No constant suits both cases, so `PromptRowController` moves the limit by the measured gap. It stays off from 5 answers
per owner on, as spreading does, which leaves the steady state of the main job as it was.

The p99 at 128 rows probably came from the end of each pass: six seals, and then 60 MB of shares, which is 0.5 s of the
outgoing link. A limit of 3 MB per tick was the first remedy. It spread the delay but did not remove it, so `ShareWriter`
now sends parts while the owner waits for replies. Neither was timed by itself. A block now takes up to 3 s to reach the
devices, so a standby keeps the previous open block until then.

## What went wrong

- The simulator's bit flips found a wrong token. The owner built its requests, and their digest, before the pass had
  verified and repaired its token list. The peers computed a flipped token, and no later check could see it. The requests
  now read the tokens between the pass's two verifications.
- A peer's copies of the context evicted its own cached blocks. They now have a standby's pins.
- After a refusal, the owner sent the missing blocks without their values, and so never used that peer for the prompt.
- A peer whose slice fell below the minimum was left out, and its speed was never measured again. On `tiny` the peers then
  computed 0 to 42% of a prompt. The minimum now applies to a peer's part of the whole prompt.
- Delaying every share made takeovers on `tiny` recompute whole prompts. A share that is smaller than a part goes at once.

## Tails and the system prompt

A follow-up can go to any owner. Asking the peers for a tail would add two round trips to every short prompt, and a second
while a peer is paused. Sending each tail to both peers costs 5.4 MB on average, against 1,400 MB of replies for an answer.

Pinning the system prompt would take its blocks out of the memory plan. An idle owner instead marks them as used once a
second, and computes them again if they are gone.
