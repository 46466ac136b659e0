# The proxy and `ask` never gave up after a power strip failed

- **Found by.** An independent tester of the clients' history (a model).
- **How it showed.** With one coordinator and 6 of 11 devices down, the proxy had sent no response after 70 s.
- **Cause.** That of [retry-timeout-ignored](retry-timeout-ignored.md).
- **Fix.** The same.
- **Cost.** None.
- **Test.** `tests/api/test_proxy_limits.py`, `test_slow_refusals_end_after_the_retry_time`.
