# Cache epochs

Four bugs had one cause: cache data was valid unless a failure count said otherwise, and that count belonged to a coordinator's id instead of a board.
Data outlived a [quarantine](bugs/starting-coordinator-trusts-quarantine.md), a [release](bugs/quarantine-leaves-wrong-system-prompt.md) and a [replacement](bugs/replaced-board-blocks-blame-successor.md).

## Options

| Option | Why not |
|---|---|
| Raise the failure count at each release and approval | Counts are relayed between engines. A faulty coordinator can learn its new count before its quarantine, and stamp wrong data as valid. The committer may also not know the highest count |
| Put a number from the store into the count's high bits | It is still relayed, 0.5.0 would show it as self-check failures, and a restored store could not raise it again |
| One epoch for the whole station | Each event would discard the blocks of uninvolved coordinators |
| A record in which a new board claims its epoch | It needs a new format of the store and a write before the first token |
| **An epoch for each producer, derived from the mirror** | Chosen |

The epoch is 1 plus the revision of the coordinator's last admission or release, plus its number of purges. All of these are stored already, so the store's format is unchanged.
Data is valid only with equal epochs, so a coordinator whose mirror lags refuses newer data instead of trusting it. The value 0 is never valid, and stands for a quarantine, a replaced board and an unread ledger alike.
A request that follows a decision reaches its owner through the same mirror, so that owner has applied the decision.

## Costs

A message with provenance has about 5 more bytes, and a metadata file 256. A pass reads one more atomic word for each producer.
Data of 0.5.0 counts as epoch 1, so a station that has had a purge or a replacement recomputes that coordinator's blocks during the upgrade.

## The simulator

Its checker accepted any wrong token beside a miscomputing coordinator, as long as an audit flagged it, and no scenario had a system prompt or a repair.
It now requires exact tokens and exact inputs of the LM head from every owner that knows of the quarantine or the replacement.
With the epochs ignored, and the purges and the initial trust of 0.5.0 restored, 9 of the 85 seeds from 3,000,000,000 fail: five with a wrong token and four with a wrong input.
