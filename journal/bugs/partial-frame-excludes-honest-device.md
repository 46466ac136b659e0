# A bit flip in a partly received frame could exclude an honest device

- **Found by.** The manual listed it as an exception to P5.
- **How it showed.** In a test, a bit of a payload was flipped between two of its TLS records, and the frame was delivered. A share's checksum is computed only afterwards, so it would have been evidence.
- **Cause.** Decrypted bytes waited for the rest of their frame, or for the rate limit, with no checksum.
- **Fix.** A connection takes a checksum of those bytes before it waits, and verifies it before it delivers the frame. After a mismatch it closes, which is no evidence.
- **Cost.** None for a frame that arrives in one read. The earlier parts of any other frame are summed twice.
- **Test.** `TlsConnectionTest.FrameThatChangesInMemoryBetweenItsRecordsClosesTheConnection`.
