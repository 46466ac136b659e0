# A test of certificates asked for the status before a restarted station generated

- **Found by.** A full run of the tests, in one of three runs.
- **How it showed.** `codedlm status` exited with 3 in
  `test_an_existing_station_adopts_the_root_and_renews_an_expired_certificate`, about 0.1 s after the restarted coordinator had
  first answered a board.
- **Cause.** The test took that answer for the end of the restart, but it shows only that the store runs. By the logs' times, the
  devices were not ready yet. Since [a coordinator offers its model only once it has the
  store](stale-model-directory-overwrites-shards.md), they can no longer be ready before it.
- **Fix.** The test waits until `status` succeeds. Its assertions are unchanged.
- **Elsewhere.** A review of the other tests' restarts found two more calls that could precede a coordinator's start: the read of a stored answer
  in `test_model_storage.py`, and the boards' `wait_for_pending`, which failed on a 503 instead of waiting. Both now wait. Neither had been seen to fail.
- **Cost.** None.
- **Test.** That test.
