# Administrative writes that name a revision

## Problem

A command that timed out on a stalled coordinator could [run there later](bugs/abandoned-revocation-revokes-new-key.md), and revoke a user's next key or end a later
drain. Version 0.4.0 skipped a write whose connection was closed, in four places. That missed a close that the network had not delivered, and a transaction that was
already in a stalled etcd, and it refused clients that close their sending side.

## Options

These were compared by reading; only the last was built.

| Option | Verdict |
|---|---|
| A deadline in the call | Boards have no reliable clock, and etcd checks none |
| The revision of the changed record | A `resume` that finds no drain writes nothing, so an earlier drain still matches |
| One counter for the station | Commands for different users conflict, so clients must retry with a new revision, which makes them late commands again |
| A counter for each resource | The client must know which resource a call changes, and a revocation can name a key instead of its user |
| The store's revision, and one record of the last command on each resource | Chosen |

## Design

Every command writes `command/RESOURCE` in the transaction of its change, on the condition that this key is unchanged. It does so also if it changes nothing or is rejected:
after `key revoke` has reported that a user has no key, a late creation must not give them one. The record has the command's id and result, so a retry on another coordinator
gets the same answer, and a change such as `++drain_count` need not be idempotent. That removed the retry loops of key creation and approval.

The record keeps only the last command. A retry after a later command gets 409 without learning whether it was applied, which no longer matters for the state.

## What remains

- A call without the header cannot be ordered, so it keeps the check of its connection, now in one place. Dropping that would have reopened the bug for programs written for 0.4.0.
- A coordinator of 0.4.0 ignores the header, and writes no record.
- `store accept-loss` runs without a store, and names no revision. A late one has an effect only if a second loss has occurred meanwhile.
- The records are never deleted. There is one for each user name that a command has named, and one for each node id.
