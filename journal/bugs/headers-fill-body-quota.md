# Uploads that had sent only headers used up the quota of bodies

- **Found by.** Suspected from reading, and reproduced by an independent tester of the clients (a model).
- **How it showed.** Four keys sent 5 KB of headers, and a fifth user's chat of 70 KB got 429.
- **Cause.** The declared length was reserved, not the received bytes.
- **Fix.** The reservation grows with the body, as it did for chunked ones. `BoundsPendingBodiesForEachKeyAndInTotal` now sends
  the bytes that it used to declare.
- **Cost.** An upload beyond the quota is refused after its first 64 KiB instead of before them.
- **Test.** `HttpServerTest.BodyThatHasNotArrivedTakesNoQuota`.
