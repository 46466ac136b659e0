# A drain counted a drained coordinator of the former version as a successor

**Found by** a review of the drain's code (a model).

**How it showed.** Against a mock station with one former coordinator down and the other drained, `drain --coordinator` exited 0 for the
first, although constrained requests of the former version were unfinished. The upgrade of both would
[end those requests](upgrade-ends-constrained-requests.md).

**Cause.** `HasOtherFormerCoordinator` checked only `IsServing`, which can be true for a drained coordinator.

**Fix.** It ignores drained coordinators.

**Cost.** None.

**Test.** `test_drained_former_coordinator_is_no_successor_of_one_that_is_down` in `tests/maintenance/test_upgrade_order.py`.
