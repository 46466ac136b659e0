# One expired certificate stopped the proxy and the commands

- **Found by.** An independent tester of the clients (a model).
- **How it showed.** Every call through the proxy got 503 although two coordinators were healthy.
- **Cause.** An untrusted certificate counted as a permanent error, so no other coordinator was tried.
- **Fix.** `StationClient` counts such a coordinator as unavailable if it knows another.
- **Cost.** With a wrong CA file and several URLs, `ask` retries for `--retry-seconds`.
- **Test.** `tests/api/test_proxy_limits.py`, `test_coordinator_with_an_expired_certificate_is_skipped`.
