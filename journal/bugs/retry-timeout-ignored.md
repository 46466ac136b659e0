# The proxy and `ask` retried for ever when each 503 was slow

- **Found by.** An independent tester of the clients (a model).
- **How it showed.** With `--retry-seconds 15`, three calls had no result after 90 s.
- **Cause.** Every health probe of a waiting call restarted the retry time, even if the call was then refused.
- **Fix.** The time runs from the first failure. Only bytes of a stream restart it, or a connection that breaks after 15 s of
  successful probes, by which time the call had been acknowledged.
- **Rejected or wrong.** Restarting the time after any successful probe before a broken connection would retry for ever on a path
  that drops large packets. An idempotency key from the proxy would keep the station from cancelling a call whose client has left.
- **Cost.** A non-streaming call without an `Idempotency-Key` still starts again with each retry, as the manual says, but the
  retries now end. The station cancels those requests once all coordinators are back.
- **Test.** `tests/api/test_proxy_limits.py`, `test_slow_refusals_end_after_the_retry_time`.
