# A lost response to `key create` left a key that nobody had

- **Found by.** Suspected from reading, and reproduced by an independent tester of the clients (a model).
- **How it showed.** The retry on the next coordinator got 409, and the user was listed as active.
- **Cause.** Each attempt drew a new key on the server.
- **Fix.** The command, the station page and the proxy send a random `X-Key-Nonce`. The key is a digest of it, the user and the
  administrator's key, and the store already accepted the same key twice.
- **Rejected or wrong.** `Idempotency-Key` was not used, because clients often reuse its values, which would issue a revoked key
  again.
- **Cost.** One more header, which older coordinators ignore.
- **Test.** `tests/api/test_proxy_limits.py`, `test_key_is_printed_although_its_first_response_is_lost`.
