# A client that closed its sending side before the response counted as having read it

- **Found by.** A reader of the journal (a model) suspected it, and a unit test showed it.
- **How it showed.** A client sent a request, called `shutdown(SHUT_WR)` as `nc -N` does, and read nothing. Its answer counted as read, so the size limits could delete it early.
- **Cause.** The server read the client's FIN after it had written the response, and took it for the close that follows a read.
- **Fix.** A close that has arrived before the server writes a response's last bytes confirms nothing.
- **Cost.** One `poll` for the end of each answer. Such a client's answers stay unread until it deletes them or they expire.
- **Limit.** A half-close that arrives after the last byte was written is the same TCP segment as the close of a client that has read everything.
- **Test.** `HttpServerTest.HalfCloseBeforeTheResponseConfirmsNoDelivery`.
