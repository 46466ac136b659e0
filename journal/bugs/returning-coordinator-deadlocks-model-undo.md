# A coordinator that returns while a model change is undone pauses the station (open)

- **Found by.** An independent tester (a model), with a random sequence of maintenance commands and faults.
- **How it showed.** In a drained station, one request waited for model A. The tester installed B, submitted a request for B, switched coordinator 0 off, installed A again, and ran `resume`.
  Coordinator 0 started just after the others had switched to B, while the devices still held A. No answer proceeded for 120 s, and B's request was then refused.
  That showed in 3 of 3 runs, on two commits. In the random sequence, two later requests for A with `require_audit` were refused too. If coordinator 0 started after both requests had ended, they took 5 s.
- **Cause.** Once A's request has ended, the record returns to A with `is_switching_model`. Coordinator 0 still has A's engine and is ready, so `PlanNextRecord` clears that flag, although B's request is active.
  `MarkOtherModels` then marks coordinators 1 and 2. Neither gets that request, and both keep B's engine because of it. The devices follow them, which pauses coordinator 0.
- **Why it is open.** No fix was tried. The direction is to clear `is_switching_model` only if `!IsSwitchWaiting(record, status)`.
  The flag also affects audits, batches and the end of `model install`, so that change needs the fault tests of model changes.
- **Test.** `ModelUndoTest.KnownIssueReturningCoordinatorCausesARefusalForTheCancelledModel` shows the refusal. It has no devices, and so does not show the pause of other requests.
  In `RequestOfTheCancelledModelFinishes`, coordinator 0 stays off, and the request finishes.
