# Two simultaneous approvals gave one board two device slots

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Two concurrent `POST /v1/boards/X/approve` calls with different `device` values both got 200. Both former boards were
revoked, and the spare restarted as each of the two devices in turn.

**Cause.** Only `AdmissionPolicy::PlanApproval` checked the board's key, on the mirror. The transaction compared only its own slot's keys.

**Fix.** The mutation fails with 409 if a record with the board's key was stored after that check. Every approval also rewrites the record
of slot 0 with its present value, on the condition of its revision, so the later of two approvals is planned again. That needs no new key in
the store. A condition on every slot would not do, because a coordinator's approval may write no slot.

**Cost.** One more write for each approval.

**Still open.** An approval through a coordinator of version 0.3.0 is not serialized. With one such coordinator and one upgraded, two
simultaneous approvals both got 200 at the first or second try. That version's transaction depends only on the keys that it writes, and after a conflict it is planned
again without a check of the board's key, so no write of a later version can make it fail unless it takes the slot's generation, which revokes that
slot's board too. Approving a blank board for each of the two slots repairs the station. One for a single slot did not: the
doubly approved board then made a new key, which the other slot's certificate did not match.

**Test.** `RequestLogTest.ConcurrentApprovalsConflictOnlyIfTheyHaveTheSameKey`.
`RequestLogTest.KnownIssueApprovalThroughAnEarlierVersionIsNotSerialized` is expected to fail.

**Closed in 0.5.0** by the [cluster version](../cluster-version.md). A coordinator of 0.3.0 or earlier no longer runs beside newer ones, so the remaining case is gone with its test.
