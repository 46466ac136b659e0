# A voter whose log had forked within one term served without an acknowledged write

An independent tester of the store (a model) found it on a real station. Only the name of its report survived, so the trigger below is a
reconstruction, reproduced with real etcd members.

The leader stops, and the other two elect one and make an unprotected write. One of them is rolled back, elects a leader with the first, and they
acknowledge another write, such as a revocation. The third voter returns, and serves its own write instead of the acknowledged one.

## Cause

The rollback erased a vote, so both elections had the same term. Raft takes entries with equal terms and indexes for equal, and appended one
history to the other. The [earlier check](forked-log-with-later-term.md) looked only for a later term. The revisions were equal, and the content
matched the voter's own checksum.

## Fix

Each marker lists the last 64 committed terms, with their first index and a checksum of their second entry, which has a unique request id. A log
that starts a term differently, or has committed another term at that index, has forked. A running member's log is scanned incrementally, and no
member starts without a peer in contact. A forked voter's marker protects no write.

## Wrong guesses

Comparing the content with a peer's would come too late: the member runs by then, and can win an election. The first test passed without the fix,
because a repeated write had made the revisions differ.

## Cost

A read of the log's new records twice a second and before each marker. Up to about 1 KB more in each marker and state message. Peers of 0.3.0
publish no terms.

## Tests

`DivergedLogTest.ReturningVoterWithTheSameTermAndRevisionIsReplaced`, `TwoVotersWithAForkInTheSameTermWaitForTheThird`,
`StartPolicyTest.LogMustAgreeWithEachCommittedTermStart` and `RevisionProtectorTest.IgnoresTheMarkerOfAForkedVoter`.
