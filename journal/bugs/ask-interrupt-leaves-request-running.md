# Ctrl-C before the acknowledgement left the request of `ask` running

- **Found by.** An independent tester of the clients (a model).
- **How it showed.** With two coordinators paused for 2 s, an interrupted `ask` reported a timeout. Its request was then committed, and ran.
- **Cause.** The interruption ended the submission, so `ask` never learned the id that a cancellation needs.
- **Fix.** The submission continues for up to 10 s, and its request is then cancelled. Without an acknowledgement in that time, `ask` cannot cancel, and says that the request may still run.
- **Cost.** If the station is unavailable, the first Ctrl-C takes those 10 s. A second one exits at once.
- **Test.** `tests/api/test_proxy_limits.py`, `test_ask_cancels_a_request_that_is_acknowledged_after_the_interruption`.
