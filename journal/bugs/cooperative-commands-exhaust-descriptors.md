# A large cooperative's commands ran out of file descriptors

- **Found by.** An independent tester of the boards' environment (a model).
- **How it showed.** With 128 stations and a soft limit of 1,024, `library add` and `cooperative renew` failed for some with "Too many open files".
- **Cause.** They call all coordinators at once.
- **Fix.** A command on a cooperative raises its soft limit to the hard one.
- **Rejected.** A limit on concurrent calls, which would multiply the timeouts of unreachable stations.
- **Cost.** None.
- **Test.** `test_renewal_needs_more_descriptors_than_the_soft_limit` in `tests/boards/test_manual_hosts.py`.
