# After Ctrl-C, `ask` submitted again a question that had only got 429

- **Found by.** An independent tester of the clients' fixes (a model).
- **How it showed.** If a full queue emptied within 10 s of the interruption, the withdrawn question was stored and then cancelled. Otherwise `ask` took 10.8 s to exit, and said that the request might still run.
- **Cause.** The [fix for an early Ctrl-C](ask-interrupt-leaves-request-running.md) kept all retries running, although only an attempt with an unknown outcome needs one.
- **Fix.** `FailoverCall` records whether any attempt has had another result than 429. If none has, the interruption ends the call at once.
- **Cost.** None.
- **Test.** `tests/api/test_proxy_limits.py`, `test_interrupted_ask_does_not_repeat_a_submission_that_got_only_429`.
