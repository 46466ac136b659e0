# The proxy waited for ever on a connection that had died silently

- **Found by.** An independent tester of the clients (a model).
- **How it showed.** After its machine changed address, a non-streaming call had no response for 600 s.
- **Cause.** The health probe used a new connection, and the waiting one had neither a timeout nor keep-alive probes.
- **Fix.** A waiting connection uses TCP keep-alive, with the call's timeout of 5 s.
- **Cost.** One probe a second for each waiting call.
- **Test.** `tests/api/test_proxy_limits.py`, `test_call_is_sent_again_if_its_connection_dies_without_a_reset`.
