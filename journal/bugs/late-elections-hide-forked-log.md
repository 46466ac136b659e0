# A forked log whose elections came late stopped the store

An independent tester of the store (a model) found it on a real station. Only the name of its report survived, so the trigger below is a
reconstruction, reproduced with real etcd members.

The lost history has 60 entries and then four elections, and the acknowledged one is shorter. After a restart of all three voters, the store
did not serve within two minutes.

## Cause

The [earlier check](forked-log-with-later-term.md) looked for a later term at or before the peers' committed index. This log had an earlier term
there, but its last term still won each election.

## Fix

A log that ends in a later term than a peer's committed entry must contain that entry, as Raft guarantees.

## Cost

None.

## Tests

`DivergedLogTest.VoterWithElectionsAfterThePeersLastIndexIsReplaced` and `StartPolicyTest.LogWithALaterTermMustHaveEachCommittedEntry`.
