# A late record of a lower revision made an intact voter count as forked

An independent tester of the store (a model) showed it on a real station, by holding a narrow window open. The leader is killed while its marker is ahead of
both followers'. A follower's earlier write waits through the election, and the voters restart before a higher revision is recorded. The former leader's intact
disk was replaced, or the store waited while the third voter was down. Nothing was lost. No release has this bug.

## Cause

The [fix for a second rollback](second-rollback-selects-lost-history.md) paired the waiting write's revision with the last term of the markers that had it.
That term could have started after later revisions. A disk with one of those, and without the term, looks like a short fork above the record.

## Fix

Before a coordinator first names a term in a record, it makes a linearizable read, whose revision includes all earlier terms. It protects that revision, and
pairs no lower one with the term. That record also confirms the lower writes.

## Rejected fixes

- Accepting such a disk. That would hide the loss of the recorded revision after a real fork.
- Recording the lowest marker of the two voters. A marker rises only to a requested revision, so it too can be below the term's start.

## Cost

Each coordinator's first record of a term takes one more read, and at most one more marker write on each voter. A write that needs that record waits for
the read, so a voter's own member must serve. Writes that all three markers confirm are not delayed.

## Tests

`RevisionProtectorTest.RecordThatNamesATermIncludesAllRevisionsOfEarlierTerms` and `RequestsTheRevisionsOfEarlierTermsAgainAfterATimeout`.
