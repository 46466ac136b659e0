# A forked coordinator recorded its lost revision on the devices

An independent tester of the store (a model) found it on a real station. A is cut off and keeps running, while B is rolled back and continues with C.
A returns, and all three restart soon after. They reported the loss of a revision that nobody had been confirmed.

## Cause

`WitnessClient` repeated A's unconfirmed record until it had a quorum, also after no second voter had that revision any more.

## Fix

The repetition pauses while fewer than two voters in contact have the revision in the same history.

## Failed attempt

Ending the repetition when A finds its log forked was too late: the tester's script still showed the report.

## Cost

None. A record that some devices got before the cut still stays until A's next write, and can cause the report until then.

## Tests

`RevisionProtectorTest.RepeatsARecordOnlyWhileTwoVotersHaveItsRevision`.
