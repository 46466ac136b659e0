# At a lower k, the station acknowledged requests that its cache could not hold, and then refused them.

Found by an independent tester (a model). The client got status 503, which invites a retry, in place of `context_length_exceeded`. A `max_tokens` that may shrink did not, so even a short
question with `max_tokens = -1` was refused. On 14 boards of 4 GB, one request to `14b` may have 39,551 tokens at k = 6, and 7,295 at k = 4.

**Cause.** The API checked requests against the memory plan of the configured k only.

**Fix.** It also checks the plans of the running engine's k, and of the k that is being loaded.

**Limit.** A request that was acknowledged before the change, and that the new code cannot hold, is still refused. The station chooses such a code only if no other has a quorum.

**Test.** `test_lower_k_acknowledges_only_requests_that_its_cache_holds`.
