# The test of an adopted job assumed its placement

- **Found by.** A full run of the tests on a loaded machine.
- **How it showed.** `test_new_owner_adopts_the_job_and_its_cache_at_the_peer` failed before its fault: the follower that it was about to kill had delegated neither of its two jobs.
- **Cause.** Placement follows the stations' measured speeds, which the load changes. Only one of six jobs had gone to the peer. I did not record those speeds.
- **Fix.** The test kills a follower that does have a running job at the peer, and submits six more requests if none has. Requests that have already ended need not move. My first version allowed that for the chosen job too, which a second reader (a model) found weaker.
- **Cost.** None.
