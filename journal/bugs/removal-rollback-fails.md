# The rollback of a coordinator's removal from a shared board failed with "there is no coordinator 3"

**Found by** an independent tester of the boards' fixes (a model).

**How it showed.** A rolling update removed coordinator 3, updated the device on its board, and failed at a later board. No board was rolled
back. An update that put the table back failed in the same way.

**Cause.** A regression from the fix that gave such a device its updates. The board came first because its coordinator did not serve, and the
drain refused an id that the running coordinators lacked.

**Fix.** A coordinator that only one of the two configurations has comes after the other coordinators. [A later fix](undone-removal-cannot-finish.md)
has replaced this rule.

**Cost.** None.

**Test.** `test_removal_of_a_coordinator_is_rolled_back` in `tests/boards/test_removed_coordinator.py`.
