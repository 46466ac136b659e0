# Bit flips in a coordinator

## The problem

At commit 3606959, one flipped bit in a resident block changed the answer in 10 of 10 trials on SmolLM2-135M. A flip before
sealing spread to all coordinators through the prefix cache, and a repair from that block got two honest devices excluded.
[docs/reference/guarantees.md](../docs/design/memory-damage.md) lists today's checks.

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| When is the cache checked? | After each read by attention, while the tiles are in the processor's cache | A background scan, or a check in every second pass: tokens would be committed from damaged data, or wait for the check |
| Where does a checksum come from? | It is the sum of its positions' checksums, each computed before the position is stored | A checksum of the block at sealing, which would include earlier damage |
| Small state | Three copies and a vote | A checksum, which cannot repair |
| Grammar matchers | Two matchers, each with its own vocabulary index, whose masks must agree | A checksum, which would have to walk maps that change with each token; a replay of the answer for each token, which is quadratic |
| Penalty counts | They are cleared before use, so they keep no state | |
| The mirror of the store | One checksum for each request, and a reload of the whole mirror | Reading one request again, which is a second load path for a rare event |
| Decoding matrices, up to 3 MB a thread | Damage only makes correct results fail, so decoders are created again after a failed attempt or an accusation | A checksum in every round |
| Token texts | A hash, and the process ends on a mismatch | Replacing a tokenizer that every thread shares |

## Cost

On a whole `13b` station with gigabit links and one core per coordinator, 25 answers at 1,500 positions ran while temporary
code switched the check of the context on and off at random every 70 ms, for 70 s. They gave 38.8 tokens/s with it and 40.6
without, which is 4.4%; the mean layer time differs by 5.5%. The other checks stayed on, so their cost is not in that figure.
An answer's check runs while the owner waits for the gate-and-up replies. I expected that to hide it, but that round became
0.8 ms longer. The check inside the attention was not timed in the same way.

`forward_pass_benchmark --benchmark_filter=1500` times the owner's own work for one token and layer of `13b` at 1,500
positions. These are 45 interleaved repetitions on a Zen 5 machine whose cores were overloaded, so the absolute times are high.

| CPU time, µs (fastest, median) | Without checks | With checks |
|---|---|---|
| AVX-512 | 260, 324 | 350, 427 |
| AVX2 | 523, 631 | 629, 745 |

The checks add 3.6 to 4.6 ms of CPU time to a token. Sealing a block takes 25 ms instead of 17 ms, or 0.12 ms a token, and the
5.5 MB of parameters take about 0.1 ms a pass. On gigabit links an owner has about 37 ms for each token, so the checks use
3% of four such cores. On an owner with one core they use 10 to 12% of it, and the loss of throughput depends on how much
of that overlaps the link. These are shares of CPU time; the throughput was not measured with and without the checks.

Prefetching the next head's tiles, or only its key tiles, from inside the checksum loop gained nothing: the checks then
added 136 and 146 µs at the median, against 103 µs.

## What the injected flips found

- A token that flipped between its check and the task that read its embedding ended the process. A row group now copies its
  tokens, and the penalties ignore a list with a token beyond the vocabulary.
- A flipped share checksum or token went into the evidence against a real liar, which then did not verify (2 seeds).
- A damaged sketch was found only when its round ended. With a device that withheld its share, that took 10 s, and one
  request in 6,000 seeds was refused. A cache round now checks its own memory after 200 ms of rejected results.
- The load tool once took another object for a cache buffer. It now compares the objects' types.

Those came from about 10,000 seeds with flips. At commit ac5bf20, 3,000 further ones and 2,000 without flips all passed.
With 12 flips in the three coordinators of a station on SmolLM2-135M, all 577 tokens equalled the reference.

## What a review of the streaming engine found

| Fault | Test that failed before the fix |
|---|---|
| In the last layer, the round for one prompt's final row made the devices drop the remaining rows of another prompt. The pass waited 10.2 s | `EndOfAPromptDoesNotSupersedeTheRowsOfAnUnfinishedOne` |
| Timeouts followed the latency of whole rounds, so a device that answered just after each deadline extended its own deadlines without bound: from 1 ms to over 5 ms in 8 cycles. They now follow the faster half of the devices | `DeviceThatAnswersJustAfterItsDeadlinesCannotKeepExtendingThem` |
| Evidence of a cache round used a worker's decoder on the loop's thread | `EvidenceDoesNotUseTheScratchMemoryOfTheVerification` |
