# A broken stream looked complete over HTTP/1.0

- **Found by.** An independent tester of the clients (a model).
- **How it showed.** Behind nginx with its default settings, OpenAI's client returned a fragment without an error when the
  coordinator was killed.
- **Cause.** Without chunks, the close of the connection ends the body, and a broken stream closed like a finished one.
- **Fix.** While such a stream is open, a close resets the connection (`SO_LINGER`), also if the process is killed.
- **Cost.** The reset can discard the last unsent events, which a resumed stream repeats.
- **Test.** `HttpServerTest.UnfinishedStreamWithoutChunksEndsInAReset`.
