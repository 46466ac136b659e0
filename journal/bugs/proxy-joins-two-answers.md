# A repeated POST through the proxy could continue another station's answer

- **Found by.** An independent tester of the fleet (a model), by reading 0813c3b3.
- **How it showed.** If the home station's acknowledgement is lost, it and a peer each have an answer under one `Idempotency-Key`. A client that had the peer's first events, and repeated its `POST` with `Last-Event-ID`, got the rest of the home station's answer with status 200.
- **Cause.** A key names an answer only within one station, and the proxy chooses the station anew for each call.
- **Fix.** A proxy with peers refuses such a `POST`, and names the route that resumes by the request's id.
- **Rejected.** Remembering each key's station. A client's connection to its proxy usually breaks because the proxy restarts, which loses that memory.
- **Cost.** A client that resumed by repeating its `POST` must use the other route.
- **Test.** `test_proxy_never_joins_two_answers_of_one_idempotency_key`.
