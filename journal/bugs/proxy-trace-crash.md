# One TRACE request ended the proxy

- **Found by.** An independent tester of the clients (a model).
- **How it showed.** `curl -X TRACE -d x` aborted the process, and broke every open stream.
- **Cause.** Beast's `prepare_payload` throws for TRACE with a body, on a thread without a handler.
- **Fix.** The client sets `Content-Length` itself, so the station's refusal passes through.
- **Cost.** None.
- **Test.** `tests/api/test_proxy_limits.py`, `test_trace_request_with_a_body_gets_the_stations_response`.
