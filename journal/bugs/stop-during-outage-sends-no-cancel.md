# Stop during an outage never cancelled the request

- **Found by.** An independent tester of the clients (a model).
- **How it showed.** The request still ran 15 s after the network had returned.
- **Cause.** The page sent its cancellation only while a stream was open.
- **Fix.** The turn ends at once, and the page repeats the cancellation until a coordinator replies.
- **Cost.** A request whose id never reached the page cannot be cancelled. It yields to all others after 10 s, as any unread one
  does.
- **Test.** `tests/pages/test_interrupted_turns.py`, `test_stop_during_an_outage_cancels_the_request_afterwards`.
