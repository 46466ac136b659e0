# After a restore whose model had been deleted, `store accept-loss` failed and the status promised a copy that could not come

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** The restored store named a model that two later installations had deleted. The command said after five minutes that the
store had not started, and never advised to repeat the lost revocations. The status said that each coordinator was copying or loading the model.

**Cause.** The command [took `other_model` for a missing store](accept-loss-waits-for-impaired-coordinator.md). The reason for that state
did not depend on whether any coordinator has the model.

**Fix.** The command waits only while a coordinator is `recovering`. If no running coordinator has loaded the installed model, the reason says
so, and names `codedlm model install`.

**Cost.** The same reason appears briefly when all coordinators start together.

**Tests.** `tests/store/test_accept_loss_wait.py`, and `src/coordinator/control/state/other_models_test.cc`.
