# A final slash in the path turned off the proxy's failover

- **Found by.** An independent tester of the clients (a model).
- **How it showed.** A call to `/v1/completions/` was submitted twice, or ended with `stream_lost` after 2 s.
- **Cause.** The station accepts that path, but the proxy did not recognize it as a submission.
- **Fix.** It does now.
- **Cost.** None.
- **Test.** `tests/api/test_proxy_limits.py`, `test_submission_with_a_final_slash_is_retried_with_one_key`.
