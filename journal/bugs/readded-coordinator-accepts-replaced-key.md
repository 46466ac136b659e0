# A coordinator that was removed and added again accepted a replaced administrator's key

**Found by** an independent tester of the operator's tools (a model). Its script was lost, so the case was reconstructed from the code.

**How it showed.** Coordinator 3 was removed, the key was replaced, and its table was added again. With its board off, the update exited 0 with
"Approve a board for coordinator 3", and the former board later returned with the replaced key. With its board on, a rolling update gave the
voters their files first, so the coordinator started with the replaced key, which the command no longer knew and needed for the drain.

**Cause.** The board [keeps a removed coordinator's files](removed-coordinator-keeps-old-key.md), and its certificate stays valid. The update
forgot that board and its key, and took the added coordinator for one that never had a board.

**Fix.** A removed coordinator stays in the record's missed nodes, and so do the keys. An added coordinator without a discovered board counts
as missed if the record or the store's admissions name it; the admissions cover a removal by version 0.3.0. A rolling update gives a suspended
coordinator its files before the voters, without a drain, and waits for it last.

Refusing the addition while the former board is off was rejected: a spare can be approved only for a configured coordinator, so a broken
board would block that id for good.

**Cost.** `unfinished-update/` remains after a removal. Adding the table again without the former board exits 1 until a board is approved.

**Still open.** A former board that returns after that failure accepts its former key until the next update or approval, as does any coordinator
that [missed a key change](returned-coordinator-keeps-old-key.md) or whose [card is restored](one-stale-key-blocks-revocation.md) from before one. Four designs were checked against the code. None was
implemented, because none is both small and safe:

- *An existing record.* Heartbeats have no digest of the key. An admission has one only for an approved coordinator, and a key change does not renew it.
- *The key of most voters, by heartbeat.* Keys have no order. After a recovery with `--new-api-key`, the returning majority has the replaced key,
  so the spare would refuse the administrator's present key. Versions 0.2.0 and 0.3.0 would not vote.
- *A new kind of record in the store.* Versions 0.2.0 and 0.3.0 decode an unknown key as a slot's record.
- *A revoked user's record with the replaced key's digest.* Earlier versions can read it, but it needs a new route. The returned coordinator would
  then accept no administrator's key, so it could not be drained, and the update that repairs it would take its 401 for the sign of an outdated
  directory. It would also accept the replaced key until it has loaded the store, unless the administrator lost access whenever the store is down.

**Test.** `test_running_board_gets_the_present_key_before_its_coordinator_returns` and `test_update_fails_until_the_former_board_has_the_present_key`
in `tests/boards/test_update_readded_node.py`. `test_former_board_refuses_the_replaced_key_before_an_update_reaches_it` is expected to fail.

**Closed in 0.5.0.** A coordinator takes the key from [the spec](../station-spec.md). Without the store, it accepts the key of its copy only for reads, its own drain and `accept-loss`. Test: `test_coordinator_that_missed_a_key_change_or_has_an_old_card_refuses_the_replaced_key`.
