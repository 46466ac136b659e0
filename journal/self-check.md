# A flipped bit in a coordinator's code

## The problem

At commit 0f04fac, one flipped bit in a coefficient of the sine polynomial, in the code of one coordinator, changed answers while the health
stayed `ok`. After that coordinator restarted, 30 of 30 answers with a shared prefix were still wrong, because the others had kept its blocks. A
station also delivered the wrong tokens of a peer station with such a flip. The [checks of data](memory-damage.md) cannot see this:
damaged code computes a checksum that matches its own wrong result. [self-check.md](../docs/design/self-check.md) has the design.

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| When is the code checked? | Before outputs, on one thread for all of them | In each pass on the engine's loop: about 3 ms of the owner's scarcest time. Only periodically: wrong tokens would be streamed in between, and cannot be retracted |
| Where is the gate for tokens? | At the store's transactions, which are already grouped, and also cover prompts and exclusions | At the engine's listener, which would miss the code that encodes a record, and need another gate for prompts |
| How much is checked? | All 28 MB of program and libraries | Only the kernels: the sampler, the tokenizer, `memcpy` and inlined copies also decide tokens, and a list would go stale |
| What does a failed process do? | It stops, and executes its program again | Staying up as `impaired`: the damaged code would have to quarantine itself. Exiting: a station without a supervisor would lose the coordinator |
| Where does the expected digest come from? | The program's from the build, and the libraries' from their first use | The running copy alone, which takes damage in the page cache or on the card as correct. The files of `dpkg`, which do not cover a source build or a library from elsewhere |
| How are blocks purged? | Each carries its producers' failure counts | A purge message, which races with blocks in flight and misses a partitioned coordinator. A new epoch for the whole cache: each failure of one bad board would make all sessions recompute their context |
| The checksum | Fletcher sums with no table | The kernels' checksum, which depends on a table and on dispatch code that are themselves under test |

Only the chosen options were built and measured.

The gate makes the purge unnecessary for a flipped bit, since no block of damaged code leaves. It is needed for a faulty core, which only the periodic tests find.

## What I had missed

- The first version held tokens, but not their text. A coordinator that only streams an answer decodes it with its own code, and would have sent wrong text for up to a second.
- Holding all frames in order would have put the load report behind frames that are never released, and that report announces the failure.
- At first, all output waited for the pause between checks, and so did every layer of a prompt slice. A spread pass has a round trip for each layer, so the waits
  added up: after a simulated failover, clients waited up to 3,663 ms for a token, where 3,150 are allowed. Exempting only transactions from the pause did not help.
- Waiting for a check between two shard encodings would have serialized provisioning. The next shard is now encoded meanwhile.

## Cost

[figures-of-0.5.0](figures-of-0.5.0.md#self-check) has the final figures and their method: 25 requests lose 2 to 4% of their rate when all nodes share three cores.
The earlier versions had the same method, on a machine whose load varied:

| Version | First token of one request, ms | Tokens/s of 25 requests | 0.4.0 in the alternating runs |
|---|---|---|---|
| All output waits for the pause; text is not held (two cores) | 204, 233, 206 | 109.6, 101.8, 107.7 | 193, 197, 240 ms; 107.8, 108.3, 102.6 |
| Text is held too | 193, 425, 340 | 115.8, 113.8, 117.5 | 185, 203, 196 ms; 120.7, 111.3, 124.6 |
| Transactions, blocks and slices skip the pause | 214, 192, 206 | 117.0, 117.0, 117.8 | 193, 197, 199 ms; 120.5, 122.1, 120.3 |
