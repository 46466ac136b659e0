# An abandoned `key create` gave a revoked user an active key

An independent tester of the store (a model) found it on a real station. A coordinator was paused, the command failed over, and the user was revoked. When that coordinator
continued, the user was active again, with a key that nobody had.

**Cause.** As for [an abandoned revocation](abandoned-revocation-revokes-new-key.md), whose fix did not cover creations.

**Fix.** Once its mirror is current, the coordinator drops a creation whose client has disconnected. At first it did not check again while it retried the write.
A retry that finds a concurrent revocation now ends with a conflict, and the route starts again with that check.

**Cost.** A client that closes its sending side after the request gets no key.

**Test.** `test_abandoned_call_undoes_no_later_key_change` in `tests/api/test_abandoned_revocation.py`, and `RequestLogTest.RetriedKeyAdditionKeepsALaterRevocation`.
