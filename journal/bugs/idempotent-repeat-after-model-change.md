# A repeated `Idempotency-Key` got 400 after a model change

**Found by** an independent tester of upgrades and model changes (a model).

**How it showed.** The answer was stored, but its body had a `logit_bias` beyond the new vocabulary.

**Cause.** The body was validated against the current model before the key was looked up.

**Fix.** If validation fails, the route looks the key up, and delivers a request with the same body digest. That also covers a lowered
memory limit, and a body that only an earlier version accepted.

**Cost.** An invalid body with a key needs a read of the store, and gets 503 while that is unavailable.

**Tests.** `test_repeated_request_gets_its_answer_although_the_new_model_rejects_its_body`.
