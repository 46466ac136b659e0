# While an installation was pending, a new coordinator never got the station's model

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After an interrupted upload, a replaced coordinator stayed `other_model`. Under load, a repeated installation then failed
too.

**Cause.** A coordinator offered only the model that it was preparing. The new one changed its target whenever a request started or ended,
and each change deleted the other partial copy.

**Fix.** Coordinators also offer the model that they run. One that lacks the station's model copies that first, unless it has no source, or
has failed and the next model has one. A copy deletes neither model's files.

**Cost.** A new field between coordinators, which earlier versions ignore. An installation waits for both copies of such a coordinator.

**Tests.** `test_new_coordinator_copies_the_current_model_during_an_installation`.
