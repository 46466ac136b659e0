# A coordinator that woke from a pause of 60 s had its healthy member removed

An independent tester of the store (a model) found it. With another voter down, the store then never acknowledged a request again.

## Cause

The supervisor counted its own pause as time in which the member had not followed the leader. The removal then went as in
[removal-without-quorum](removal-without-quorum.md).

## Fix

A gap of over 1 s between two ticks restarts all of the supervisor's timeouts: for a stuck member, a stranded learner and a sole survivor.

## Cost

A coordinator that pauses again and again replaces a stuck member later.

## Tests

`test_paused_coordinator_keeps_its_member` in `tests/store/test_store_supervision.py`.
