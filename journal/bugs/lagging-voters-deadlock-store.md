# After one rollback and a power cut, the store stopped for good although all nodes ran

An independent tester of the store's repairs (a model) found it. Two voters had committed an unacknowledged write, and one of them returned
on an old disk. The other one's etcd started late. `accept-loss` found nothing to accept.

## Cause

The two lagging voters had different required revisions, so one took the other for current, and both ran. They elected a leader without the
third voter's entries. One of them then waited for that voter's marker, which the new history could not reach, and the third could not be
replaced while the waiting one did not vote.

## Fix

A peer that is itself catching up no longer counts as current, so lagging voters take turns again.

Two voters can also [continue without unprotected writes](outcome-and-tokens-vanish.md) while the third is down, and a restart of all three then
gave the same deadlock. A voter that has read the devices therefore stops waiting, after 60 s, for a marker that only one peer has. The three then
compare their revisions, and the odd one is replaced.

## Failed attempt

The first version counted that time only under a leader. A leader whose only follower has forked commits nothing, and etcd opens its client port
only after a commit, so no coordinator saw it.

## Cost

A member that is unresponsive for 60 s now counts as absent here, as one whose coordinator is down always did.

## Tests

`StartPolicyTest.MembersWithDifferentRequiredMarkersCatchUpInTurn` and `DivergedLogTest.RestartOfAllVotersWithAShorterLogKeepsTheAcknowledgedHistory`.
