# A coordinator in quarantine counted as one that can answer

- **Found by.** Independent testers of unattended operation and of the store (models).
- **How it showed.** Beside a quarantine, a model switch or a re-encoding ended before the devices had their shards, and the waiting requests were refused. `drain` called the restart of the only answering coordinator safe.
- **Cause.** A quarantine turns any state into `impaired`, which each of these checks accepted.
- **Fix.** They use one predicate, `CoordinatorReport::CanAnswer`, and the restart check has its equivalent for the JSON status.
- **What remains.** `margin.coordinators` still describes only the store, in which such a coordinator votes.
- **Cost.** Beside a quarantine, `drain` refuses the only coordinator that answers.
- **Test.** `RemediationControllerTest.CoordinatorInQuarantineDoesNotEndAReencoding`, `RestartCheckTest.CoordinatorInQuarantineIsNoSuccessor`. The model switch has none of its own.
