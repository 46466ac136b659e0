# An empty voter copied the leader's damaged database again and again

An independent tester of the store (a model) found it. The copy failed a checksum 23 to 25 times in 80 s. The leader never noticed, and the
intact third disk was never used.

## Cause

A running coordinator never reads its database again, and a new member always copies the leader.

## Fix

When a member that it has admitted reports damage, the leader reads its whole database again, and compares it with its mirror's checksum. A
damaged member hands over the leadership and admits nobody, so both are then copied from the intact one.

## Cost

One full read on the leader, during which it keeps serving.

## Tests

`MemberSupervisorTest.LeaderRereadsItsDataAfterADamagedCopyAndIsReplacedToo`.
