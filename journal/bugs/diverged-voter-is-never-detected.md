# A voter whose revision had jumped ahead served its own history unnoticed

An independent tester of the store (a model) found it. After one flipped bit, coordinator 0 reported requests as completed that stayed
queued on the others, and health was `ok`.

## Cause

Mirrors compare checksums only at a revision that both have, and the supervisor looked only for a revision that was too low.

## Fix

A member does three linearizable reads: from itself, from a peer, and from itself again. Their revisions ascend unless one of the two is
damaged. It serves only after one peer has agreed, or if none can be asked, and it is damaged if both contradict it. The reads repeat every
5 s.

## Rejected approaches

Comparing revisions in heartbeats would detect it only after the member had served, and had written a marker that no other voter can reach.
It would also need peers of this version. etcd's initial corruption check passes a member that is ahead, and its periodic one blocks all
members.

## Cost

Up to five reads every 5 s on each voter, and three before a started member serves. With one voter down, a restarted member that disagrees
with the other waits for the third.

## Tests

`MemberSupervisorTest.DatabaseAheadOfTheOthersServesNothingAndIsReplaced`.
