# Over HTTPS, the proxy's own probes cancelled healthy calls

- **Found by.** An independent tester of the clients (a model), at 0813c3b3.
- **How it showed.** With 200 waiting calls and the system's CAs, the proxy used its whole core, its probes timed out, and 134 requests were started again.
- **Cause.** Each waiting call probed its coordinator every second, and each connection parsed all CAs.
- **Fix.** A process has one probe for each coordinator, and one TLS context for each CA file.
- **Cost.** None known.
- **Test.** `test_waiting_calls_share_their_probes`.
