# Prompts or answers first

The number that matters is the second longest of 100 completion times. A request needs 400 passes after its prompt, and
a pass has a fixed cost of 0.13 s ([streamed-rounds.md](streamed-rounds.md)). In a burst, the last prompt therefore sets
that number. "Oldest request first" does not help, because all 25 are equally old.

A fluid model of the station, with the measured costs per pass, answer row and prompt row, ran ten seeds of `peak`. These
are its estimates, not measurements.

| Rule | p99, s | Mean, s |
|---|---|---|
| Answers always first | 337 | 217 |
| Prompts always first; answers get a pass every 2.5 s | 295 | 226 |
| Prompts first if they arrived while nothing was decoding | 274 | 220 |
| Prompts first once the answers that preceded them have ended | 260 | 221 |
| Whichever has been delayed longer | 257 | 222 |
| Prompts first if several wait and no answer has 200 tokens | 257 | 224 |

Always favouring prompts loses because the last answers of one wave then wait for all the prompts of the next. The last
rule was chosen: unlike the rule by delay, it never lets one long prompt slow the running answers. Its limits on the
backlog and on the slowed tokens keep one user's batch from slowing another's answer for minutes.

The first implementation gave a burst's prompts the same priority as answers on the link. Each of an answer's 161 rounds
then queued behind four lanes of prompt rounds, and the largest gap was 12.4 s on `small` at 100 Mbit/s. Prompt rounds now
always yield, and the priority is a pause between answer passes, which bounds the gap directly. A pause of four pass times
broke the simulator's limit of 150 ms, so stations with short passes do not pause at all.

The period was first 2.2 s, which exceeded the promise check's gap limit of 2 s even without faults. It is now 1.6 s.

## Uneven prompts

In the first wave of a full `peak`, the owners prefilled 2,360, 2,509 and 1,268 tokens, so one started its answers 45 s
before the others. A waiting prompt now moves to an owner that runs out of prompts. This has not been timed by itself.

Owners also computed shared prefixes twice: 8,054 prompt tokens against 6,542 in one burst on separate machines. Block
shares are now written over up to 3 s, so a standby attached a block that the devices lacked, took it for lost, and
computed the rest itself. It now asks the owner again. My first guess was the 30 s timeout for a peer's next block, which
now runs only while the waiting owner has no other prompt; the duplicates remained after that change.
