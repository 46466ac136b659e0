# A new submission applied `Last-Event-ID` to its new answer

**Found by** an independent tester of the core (a model).

**How it showed.** A client repeated its POST after a broken stream, with `Last-Event-ID` and without an `Idempotency-Key`. It got the rest of
another answer with status 200, or a 400 or 503 while the new request was stored and ran.

**Cause.** The header was read after the commit, also when the call had created the request.

**Fix.** A streamed submission with a value other than 0 is only looked up by its `Idempotency-Key`. It resumes a stored request, and otherwise
gets 400 before any write. The proxy, `ask` and the chat page of every release add the header only to `GET /v1/requests/{id}/stream`. No attempt failed.

**Cost.** Such a call with a stored key and a different body gets 400 instead of 409.

**Tests.** `test_last_event_id_never_starts_a_new_stream` fails without the fix.
`test_last_event_id_resumes_a_submission_with_a_repeated_idempotency_key` checks what must not change.
