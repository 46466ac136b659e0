# A silent voter stopped the streams of a non-voter for 7 s

An independent tester of the core (a model) found it on real stations with four and five coordinators. The voter whose member a non-voter used was paused or
isolated. The other two kept their quorum, but streams on the non-voter stopped for 7 to 8 s, and submissions there could get 503. Nothing was lost.

## Cause

A voter that was out of contact still counted as serving. Calls went to another member only after their timeout of 4 s, and the mirror restarted its
watch 3 s after that.

## Fix

A non-voter prefers a serving voter that is in contact. When the voter of its watch is out of contact, it continues the watch at the next revision on
another one. The mirror sees no error, which would abort a load in progress. With no serving voter in contact, it behaves as before.

The first version also selected a voter whose member had no leader or answered no call. An independent tester of the store (a model) showed that a pause of
0.7 s of the healthy voter then stopped streams for up to 8 s, instead of 0.8 s. The selected voter must now report a `voting_member_id`.

## Cost

The watch moves at most once in 5 s, so that lapses of contact on a saturated link cannot keep interrupting it. A write that was already sent to the silent
voter is still repeated only after 2 s. If the voter in use is cut off from the other voters only, the gap is still 7 to 8 s.

## Tests

`RecoveryTest.NonVoterContinuesItsWatchWhileAnyVoterIsSilent` and `RecoveryTest.NonVoterSkipsAVoterWhoseMemberIsUnresponsive`.

## Still open

The watch moves only when its voter is out of contact. It stays on a voter in contact whose member is paused or has no quorum, although that voter
reports no `voting_member_id`, so the non-voter's streams stop until the mirror restarts the watch.
`RecoveryTest.KnownIssueNonVoterKeepsItsWatchOnAPausedMemberOfAVoterInContact` shows the paused member as an expected failure. A member without a quorum
has no test of its own.
