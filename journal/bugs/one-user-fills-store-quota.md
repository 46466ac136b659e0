# One user's large requests filled the store's database, and every other user got 429.

An independent tester of the core (a model) sent 27 requests of 140 KB a second. After 140 s the database passed 512 MiB, and all
users were refused for 45 s.

**Cause.** Admission counted requests, not bytes per user, and etcd keeps a request for up to three minutes after its outcome.

**Fix.** The [limit on recent bytes](large-requests-exceed-memory-plan.md) refuses that user first, and bounds three minutes of requests to about 150 MB.

**Cost.** That of the limit.

**Tests.** `RetentionTest.LargeRequestsAreRefusedByBytesAndLeaveRoomForOtherUsers`.
