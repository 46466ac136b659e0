# A marker that was written just after an election hid a fork

The test suite found it. `DivergedLogTest.AcceptLossDoesNotDiscardTheOnlyDiskWithTheRecordedRevision` timed out once, and 10 of 49 repetitions reached the same state.
A voter with a lost history started beside the intact one, and `accept-loss` said that nothing was lost. The test had passed 10 runs on a loaded machine.

**Cause.** A marker got a new committed entry only if the member's term equalled that of the last periodic probe. Just after an election it did not, so the marker
had a new revision and the entry of the earlier term. That entry preceded the fork, and contradicted nothing.

**Fix.** If the term differs, the voter repeats the update with the term that it has just read, instead of writing that marker.

**Cost.** One more empty write before the first marker after an election.

**Test.** The same test, which reached its expected refusal in 100 of 100 repetitions. `ForkHistory` now also checks each marker's committed entry.
