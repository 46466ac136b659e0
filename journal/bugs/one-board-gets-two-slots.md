# Two simultaneous approvals gave one board two device slots

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Two concurrent `POST /v1/boards/X/approve` calls with different `device` values both got 200. Both former boards were
revoked, and the spare restarted as each of the two devices in turn.

**Cause.** Only `AdmissionPolicy::PlanApproval` checked the board's key, on the mirror. The transaction compared only its own slot's keys.

**Fix.** The mutation fails with 409 if a record with the board's key was stored after that check. Every approval also rewrites the record
of slot 0 with its present value, on the condition of its revision, so the later of two approvals is planned again. That needs no new key in
the store. A condition on every slot would not do, because a coordinator's approval may write no slot.

**Cost.** One more write for each approval. An approval through a coordinator of version 0.3.0 or earlier is not serialized.

**Test.** `RequestLogTest.ConcurrentApprovalsConflictOnlyIfTheyHaveTheSameKey`.
