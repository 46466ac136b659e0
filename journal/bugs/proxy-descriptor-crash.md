# The proxy aborted when it ran out of descriptors

- **Found by.** An independent tester of the clients (a model).
- **How it showed.** With a limit of 1,024 descriptors, 230 streams ended the process.
- **Cause.** A call and its health probe each need four descriptors, but the limit of 256 open requests ignored that. Asio throws
  if it cannot create an event loop.
- **Fix.** The limit of open requests follows the limit of descriptors, and the exception becomes an error of that call.
- **Cost.** Below 4,096 descriptors, the proxy holds one request for every 16.
- **The promise** is a 429 beyond 256 open requests, and holds with every limit of descriptors. No proxy could also promise to hold 256 with every limit, because
  each has two sockets. This one raises its soft limit, and holds exactly 256 with the kernel's default hard limit of 4,096. Only a lowered hard limit gives an earlier 429.
- **Test.** `tests/api/test_proxy_limits.py`, `test_low_descriptor_limit_lowers_the_number_of_open_requests` and
  `test_default_descriptor_limit_of_linux_allows_256_open_requests`.
