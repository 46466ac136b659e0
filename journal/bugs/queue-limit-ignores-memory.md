# The queue grew far beyond `max_queued_requests` when memory limited the running requests.

An independent tester of the core (a model) set a limit of 5, and got the first 429 at 98 queued requests.

**Cause.** Admission subtracted every unused job slot, although memory, a drain, a model change or an impairment kept the assigner from using it.

**Fix.** Admission subtracts only the waiting requests that fit a working owner by the assigner's own limits. The bound for refusing unread
requests keeps the slots, because a tighter one would only end more acknowledged requests.

**Cost.** Overloaded stations answer 429 up to 96 requests sooner, at the documented limit.

**Tests.** `QueueingTest.QueueLimitCountsRequestsThatWaitForMemoryOrForADrain`.
