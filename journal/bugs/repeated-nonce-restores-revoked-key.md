# A repeated key creation made a revoked key valid again

- **Found by.** An independent tester of the registry's fixes (a model).
- **How it showed.** After two keys of a user had been revoked, the first creation was sent again, and its key worked.
- **Cause.** The fix of [key-create-response-lost](key-create-response-lost.md) made the key a function of the nonce alone, and
  the store remembers only a user's last key.
- **Fix.** The key also depends on its creation time, which rises with each key of the user. A retry finds the active key's time
  in the store, and so derives the same key.
- **Cost.** One more read of the store for each new key.
- **Test.** `tests/api/test_proxy_limits.py`, `test_repeated_nonce_does_not_restore_a_revoked_key`.
