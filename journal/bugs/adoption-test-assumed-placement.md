# The test of an adopted job assumed its placement

- **Found by.** A full run of the tests on a loaded machine.
- **How it showed.** `test_new_owner_adopts_the_job_and_its_cache_at_the_peer` failed before its fault: the follower that it was about to kill had delegated neither of its two jobs.
- **Cause.** Placement follows the stations' measured speeds, which the load changes. Only one of six jobs had gone to the peer. I did not record those speeds.
- **Fix.** The test kills a follower that does have a running job at the peer, and submits six more requests if none has. Its assertions after the kill are the same.
- **Cost.** None.
