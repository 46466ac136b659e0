# Two gaps in the list of term starts could hide a forked log

A review of the [comparison of term starts](same-term-fork-accepts-revoked-key.md) (by a model) suspected both. Unit tests of the policy
confirmed them. Neither was reproduced on a station.

## Cause

- A marker that was written before a term's second entry kept that term's checksum at 0, which matches every other.
- The scanned log can begin within the forked term, after a snapshot or 64 MB of entries. That term's start was then compared with nothing.

In both cases, a voter whose log had forked within one term could serve.

## Fix

The next marker fills in the checksum. A voter also compares its own marker's list with its peers' lists.

## Wrong guess

The review also noted that `catch_up_time_` is never reset, so that a returning voter gets no time to deliver an unprotected revision. Pausing that timer
changed nothing in a test: the required marker already falls while that voter is absent. It includes every protected revision either way.

## Cost

None.

## Tests

`StartPolicyTest.TermStartGetsItsChecksumOnceTheTermHasASecondEntry` and `OwnMarkerShowsAForkThatPrecedesTheScannedLog`.
