# The proxy exited when a call could not get a thread or memory

- **Found by.** An independent reviewer of the known bugs (a model).
- **How it showed.** Under `prlimit --as=1073741824`, the 21st to 28th stream ended the process, and broke all open ones.
- **Cause.** The fixes for [TRACE](proxy-trace-crash.md) and for [descriptors](proxy-descriptor-crash.md) each removed one exception.
  A call's thread still had no handler, and neither had its creation.
- **Fix.** A call without a thread gets 429. An exception on the thread gives its call a 503, or aborts its stream. A further call
  also gets 429 while less than 64 MiB of address space is free. Under such a limit `malloc` has one arena, since each reserves 64 MiB.
- **Rejected or wrong.** With the two handlers alone, the threads took all address space, and an allocation on the event loop ended
  the process at the 160th call.
- **Cost.** Under a limit of address space, the threads share one lock of `malloc`. As in every node, a failed allocation on the event
  loop is fatal.
- **Test.** `tests/api/test_proxy_limits.py`, `test_failed_thread_creation_refuses_only_its_call`,
  `test_failed_allocation_ends_only_its_call` and `test_threads_leave_address_space_for_requests`.
