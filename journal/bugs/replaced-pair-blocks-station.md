# Replaced coordinators that booted first kept their successors from their addresses

An independent tester of boards and the operator's commands (a model) found it. After a power cut, the station served nothing until the old
boards were switched off.

## Cause

A board learned of its replacement only from a coordinator that had the store, and the store needed the addresses that the old boards held.

## Fix

Each voter saves the coordinators' generations in `store/state`. It refuses the connections of an earlier generation, and tells that board
that it is replaced even without a store.

## Rejected approaches

Epochs alone made the tester's script pass, but only because the old boards then counted as empty, copied the store, and were told
afterwards. One old board beside a broken third coordinator still blocked the station.

## Cost

A coordinator that was installed by hand with too low a generation is now refused, and must be replaced again. A voter that was down during
the approval knows nothing of it, which blocks nothing: the successor gets no store until that voter has returned or is replaced too. In one trial,
that voter and the old board served while the successor waited for its address, and no acknowledged request was lost. That is an
[abandoned approval](stale-replacement-erases-store.md).

## Tests

`tests/boards/test_replaced_coordinator.py`.
