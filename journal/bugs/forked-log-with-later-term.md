# A returning voter whose lost history had a later term never served again

A developer of the store (a model) found it while testing [a related fix](lagging-voters-deadlock-store.md) with real etcd members. Two voters
held several elections and made unprotected writes. One was rolled back, and continued with the third. When the other returned, it did not serve
within two minutes, and neither did the store recover after a restart of all three.

## Cause

Raft prefers the log with the latest term, so the lost history wins each election that it enters. The followers have committed other entries at
the same indexes, and accept none of its own. Only revisions and contents were compared, which needs a working member.

## Fix

Each marker now has the term and the index of an entry that was committed in that term. In Raft, no log has a later term at or before that
index. A voter whose scanned log contradicts both peers in this way is replaced without running. If it contradicts the only peer in contact, it waits.

## Cost

Each voter writes its marker once after each election. Peers of 0.3.0 publish no such entry.

## Tests

`DivergedLogTest.ReturningVoterWithALaterTermIsReplaced`, `RestartOfAllVotersWithALaterTermKeepsTheAcknowledgedHistory`, and
`StartPolicyTest.LogWithALaterTermMustHaveEachCommittedEntry`.
