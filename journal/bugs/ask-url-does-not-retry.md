# `ask` with one URL gave up at once while that coordinator restarted

- **Found by.** An independent tester of the clients (a model).
- **How it showed.** It exited with 1 despite `--retry-seconds`.
- **Cause.** The discovery of the other coordinators came before the loop that retries.
- **Fix.** The discovery is retried for the same time. An untrusted certificate of the only coordinator still fails at once.
- **Cost.** With a mistyped address, `ask` prints the error at once but exits only after `--retry-seconds`.
- **Test.** `tests/api/test_proxy_limits.py`, `test_ask_waits_for_the_only_coordinator_that_it_was_given`.
