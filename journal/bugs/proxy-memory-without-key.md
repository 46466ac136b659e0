# Requests without a valid key made the proxy allocate gigabytes

- **Found by.** An independent tester of the clients (a model).
- **How it showed.** 32 bodies of 2 MiB of nested arrays took 1.9 GiB.
- **Cause.** Each thread parsed the whole body to read `stream`, and the bodies no longer counted against the quota.
- **Fix.** `HasTrueMember` keeps only that member. A body counts until its stream starts or its call ends.
- **Rejected or wrong.** Parsing on the event loop would stall all streams. A mutex would leave the freed memory in each thread's
  arena.
- **Cost.** A key with 16 MiB of large waiting calls gets 429.
- **Test.** `tests/api/test_proxy_limits.py`, `test_nested_arrays_take_no_more_memory_than_their_text` and
  `test_bodies_of_waiting_calls_count_against_their_key`.
