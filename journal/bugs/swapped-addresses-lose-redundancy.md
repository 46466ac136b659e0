# After two voters swapped addresses, the store did not start or had no spare voter

An independent tester of the store (a model) found it. A shift of all addresses by one did the same.

## Cause

Members were assigned to voters by URL, so the leader saw nothing to correct, and an epoch started only if no stored URL was still in use.

## Fix

Each voter publishes its member's id, which now decides. If a stored URL belongs to another voter, the store continues from one disk in a
new epoch.

## Rejected approaches

etcd rejects an update to a URL that another member has. A detour through a temporary URL needs a quorum, which misdirected messages often
prevent.

## Cost

Such a change needs all three voters, and two of them copy the store.

## Tests

`EpochChangeTest.VotersThatSwapTheirAddressesAllVoteAgain`.
