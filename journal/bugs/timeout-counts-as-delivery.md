# The server's own timeout counted as a delivery

- **Found by.** An independent tester of retention (a model).
- **How it showed.** A client with `Connection: close` read nothing for 5 s and then closed its socket. Its answer counted as read, so the size limits could delete it after 60 s.
  With keep-alive, the same path follows the idle timeout of 60 s.
- **Cause.** A short answer fits in the client's socket buffer, so its host acknowledges every byte. Only the later reset shows that the program did not read them. The server closed the
  connection first, and took the lack of a reset as a delivery. It did the same when it evicted an idle connection or shut down.
- **Rejected.** Counting a timeout as unread. Connection pools keep an idle socket, so a program that sends one request every few minutes would leave all its answers unread.
- **Fix.** Only the client's next request or its TCP close confirms a delivery. At the timeout the server closes only its sending side, and waits up to an hour for that close.
- **Cost.** Such a connection keeps its descriptor, without TLS state. It is idle, so a new connection replaces it at the limit.
- **Limit.** A client that closes its sending side [after the last byte](half-close-counts-as-delivery.md) and before it reads cannot be told from one that has read everything.
- **Test.** `HttpServerTest.OnlyTheClientConfirmsADeliveryAfterTheServerHasEndedTheConnection`.
