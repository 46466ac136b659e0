# Who rebuilds a lost cache share

## Problem

A rebooted board has its weight shards on disk, but its cache shares were in memory. At 25 sessions
of 4,000 tokens on `13b` that is 1.2 GB. One missing block makes the board useless for that
session's attention rounds. The rebuild must not stall decoding, and wrong data from a liar must
never end up as evidence against the honest board that stored it.

## Options

| Option | Bytes for one board | Why or why not |
|---|---|---|
| The board fetches k shares from its peers | 8 x 1.2 = 9.6 GB into the board | Its inbound link also carries every live request. Devices would need listening ports, each other's addresses and permission to read each other's shares. The board must locate liars without secrets, so each coordinator would keep a digest per share and layer. |
| The owner encodes the share from its resident copy | 1.2 GB, over three links | The cheapest, but only for resident blocks. |
| The owner fetches the block, verifies it and encodes the share | About 1.5 x the plain bytes in, 1.2 GB out | Uses the owners' links, which limit a station. It reuses the fetch round that prefill needs anyway, and one fetch serves every board that lacks the block. |

The byte counts are computed, not measured; the first option was not built. We took the second and
third. With the default budget about two thirds of the largest load is resident, so most repair is
the cheap kind.

This overturns the starting design, in which devices rebuilt from peers and checked digests. No
device now receives anything from another device, so the path by which a liar frames a rebuilding
board does not exist. The check that remains is on the owner: a fetch needs a quorum and must match
the block's secret sketch. We had planned a SHA-256 per layer for that, but the sketches already
give the same guarantee without more metadata.

## Finding the holes

A repair queue would have to survive restarts of either side. Instead, a coordinator tells each
device on connection which blocks it holds, and the device reports each one when it has it, whoever
stored it. The work list is the difference, so an interrupted repair resumes by itself, and two
owners of one prefix do not both repair it.

A device that has not reported a block may lack it, or may not have answered yet. A fixed grace
period of 300 ms was the first idea; on a loaded machine it would have declared blocks lost and
recomputed them. Pings travel in order behind the question, so an answered later ping proves that
the answer is complete.

## What went wrong

- With more than f liars in attention rounds only, a session failed its round, declared its blocks
  lost, recomputed them and failed again, on every tick. The simulator counted 2.8 million recomputed
  tokens in 3,000 seeds. The retry delay now doubles up to 3.2 s, and three failures in a row are
  reported as a pause, so the request is eventually refused.
- A device was shown as unavailable from a malformed reply until its next good share. On an idle
  station that never came (1.3% of simulator seeds). The mark now expires after 3 s.

## Making blocks resident

A load had one round in flight. On two layers of `13b`, 25 follow-ups of 4,000 tokens, most of them on another owner, still ran 884 cache rounds/s in their first 5 s. Fetching a block costs the bytes of
about 17 tokens of coded attention, so a load that sessions wait for now has three rounds in flight. A second run had no cache round, but it also began to count later, so it does not show this change's own gain.

A follow-up's prompt fetches every layer of its cached blocks and discards them, and the load then fetches them again. Keeping the first copies would halve that traffic; it was not built.
