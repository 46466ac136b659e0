# A running survivor lost streamed tokens when the other two voters came back empty

An independent tester of the core (a model) found it. The store went back by one revision, and a resume at the last event got 400.

## Cause

The supervisor killed its member and forced a new cluster, which dropped the last entry. See
[address-change-drops-outcomes](address-change-drops-outcomes.md).

## Fix

The survivor commits its whole log first.

## Cost

None beyond that page's.

## Tests

`EpochChangeTest.SoleSurvivorKeepsItsLastWriteAndEndsItsWatch`.
