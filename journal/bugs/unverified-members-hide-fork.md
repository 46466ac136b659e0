# Two forked members that had never been verified waited for each other, even after a blank card

An independent tester of the store (a model) found it with seed 1,017,513 of the store simulator, the only failure of 20,000 new seeds. No acknowledged write was lost.
One disk had a damaged database and was then rolled back, so two elections had the same term number. The other two logs ended at the same term and index, with revisions 9 and 8.
Both reported that they waited for the third voter, and a blank card there changed nothing.

## Cause

Voters detect a fork by the term starts in their markers. Only a verified member, or one without a leader, updated its marker. These two had a leader, and each failed its verification against the other.

## Fix

A member whose database differs from a peer's also raises its marker from its log. After the blank card, the status asks for `accept-loss`, which keeps every acknowledged write.

## Cost

One marker write for each new term or revision in the log during such a dispute. The case still needs an operator, as the [limits](../../docs/design/store.md#limits) say.

## Tests

`StoreSimulatorTest.ForkBetweenUnverifiedMembersPermitsAcceptLoss`.
