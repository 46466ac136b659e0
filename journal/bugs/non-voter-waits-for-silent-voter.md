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

A lost contact moves the watch at most once in 5 s, so that lapses of contact on a saturated link cannot keep interrupting it. A write that was already sent to the silent
voter is still repeated only after 2 s.

## Tests

`RecoveryTest.NonVoterContinuesItsWatchWhileAnyVoterIsSilent` and `RecoveryTest.NonVoterSkipsAVoterWhoseMemberIsUnresponsive`.

## A voter that is cut off from the other voters only

That fix moved the watch only when its voter was out of contact. The watch stayed on a voter in contact whose member had no leader, until the mirror
restarted it. It now also moves when its voter reports no `voting_member_id`, which is the rule that calls already followed. This move is exempt from the
interval of 5 s: in an election it can select a former leader whose report is stale, and must be able to leave it again.

On a station with four coordinators, each voter in turn was cut off from the other two for 10 s, 12 times for each build. The longest gap of the non-voter's
stream was 4.1 to 6.8 s in 11 cuts before. With the fix it was 1.0 to 1.5 s in eight, and 2.1, 3.5 and 3.6 s in three. One cut of each build caused no gap.
The longer gaps were not analyzed; they can include an election, a failover of the request's owner and a repeated write.

An election can now move a watch needlessly, which loses no revision. A voter whose etcd process alone is paused reports that only after the call timeout
of 4 s, so the watch leaves it no earlier.

`RecoveryTest.NonVoterMovesItsWatchFromAPausedMemberOfAVoterInContact` shows the move. A member without a quorum sends the same report, and has no test of its own.
