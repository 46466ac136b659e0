# One user's large requests took every coordinator far beyond its memory plan.

An independent tester of the store (a model) sent 2,642 valid requests with a schema of 125 KB. A coordinator then had 248 MB and its etcd
596 MB, where the plan has 300 MB for both.

**Cause.** Admission counted requests, not bytes, and a finished request stays for at least 60 s. etcd also keeps up to 7,000 log entries in
memory whatever their size.

**Fix.** Requests that cannot be deleted yet have 48 MiB, of which a user may hold as much as remains free. After large writes the assigner
commits empty transactions, which push the large entries out of etcd's memory.

**Other attempts.** Refusing by the bytes of etcd's log alone was rejected: an idle station's log never advances, so the refusal would not end.

**Cost.** One user can submit about 24 MiB a minute. Each 4 KiB of writes beyond a mean of 4 KiB per commit costs one more log entry. For 60 s
after it has loaded its mirror, a replica does not count the requests that had finished before.

**Tests.** `RetentionTest.LargeRequestsAreRefusedByBytesAndLeaveRoomForOtherUsers` and `OnlyLargeWritesAreFollowedByEmptyTransactions`.
