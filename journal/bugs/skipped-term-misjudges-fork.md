# A gap in a marker's list of terms hid a fork, or showed a false one

An independent tester of the store (a model) found the first case by reading, and a developer (a model) the second. Unit tests of the policy confirmed both.
Another independent tester of the core (a model) showed the second on a real station: with one voter down, a pause of 1 s of another stopped
the two intact ones for the 90 s that the script waited. No release has this bug.

- A forked voter did not see its fork if the other history's first term had another number, and started beyond the voter's commit index. Only its peers saw the contradiction.
- A voter that caught up by a snapshot does not list the start of the current term. After the next election, it counted as forked if the devices' record named that term.

## Cause

A term can be missing from the list because the history has no entry of it, or because a snapshot replaced its start. The comparison with a peer assumed
the snapshot, and the comparison with the devices' record assumed the opposite.

## Fix

Each listed term start also names the term of the preceding entry. A committed or recorded term between those two is from another history, and no other gap counts.

## Cost

One more field for each term start, in the marker and in the state message.

## Tests

`StartPolicyTest.CommittedTermThatThePeersSkippedIsAFork` and `SnapshotThatReplacedTheRecordedTermStartIsNoFork`.
