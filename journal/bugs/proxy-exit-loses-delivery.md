# An answer stayed unread if the proxy was stopped just after its client had read it

- **Found by.** CI: `test_answer_that_only_the_proxy_has_received_is_unread` timed out once. It stops the proxy as soon as its last client has closed the connection.
- **How it showed.** The answer stayed unread for its whole retention, and counted towards its user's limit. Nothing was lost.
- **Cause.** A client's close needs up to three handlers on the proxy's loop before it confirms the delivery. SIGTERM stopped the loop after the running one, and the server's destructor then reset the
  connection to the station. A script that runs one client and then stops the proxy has the same race, so the test was right and is unchanged.
- **Fix.** After the signal, the proxy runs the socket handlers that are ready, at most 64 for each connection.
- **Rejected.** Polling each socket in the destructor: Asio may already have consumed a reset, and the socket then reads like an orderly close.
- **Cost.** None. A killed proxy, or a coordinator that stops before it has stored the delivery, still leaves the answer unread, which is the safe direction.
- **Test.** `test_answer_that_was_read_before_the_proxy_got_sigterm_is_read` pauses the proxy, so that it gets the close and the signal together. No other test reads `is_unread` after stopping a proxy, except
  `test_usual_clients_leave_no_answer_unread`, whose SDK client the same fix covers.
