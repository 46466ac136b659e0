# The proxy counted a call's time in service as retry time

- **Found by.** An independent tester of the clients' fixes (a model).
- **How it showed.** A call that had failed over once and then run for a minute got 503 only 1.3 s into a short outage of the
  store.
- **Cause.** After the fix of [retry-timeout-ignored](retry-timeout-ignored.md), no 503 restarted the retry time.
- **Fix.** A 503 with `X-Request-Id` does, because the station had acknowledged that call.
- **Rejected or wrong.** Restarting it after every long wait would retry for ever behind a gateway whose timeout is longer than 15
  s.
- **Cost.** None.
- **Test.** `tests/api/test_proxy_limits.py`, `test_acknowledged_call_gets_a_new_retry_time`.
