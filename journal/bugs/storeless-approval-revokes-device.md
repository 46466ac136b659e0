# The approval of a coordinator without a store revoked a working device and did not say so

**Found by** an independent tester of the operator's tools (a model), after a reading of the code had suggested it.

**How it showed.** In a layout with shared boards, device 1 had moved to a board of its own. The recovery of coordinator 1 gave that
slot to the spare too, and its question named no device.

**Cause.** Only the approval through the station described the device that it replaces.

**Fix.** For a shared board, the question says that the approval revokes that device wherever it runs, and ends its exclusion. It says
so always, because without the store the command cannot know the device's state.

**Cost.** None.

**Test.** `test_repeated_setup_and_recovery_of_a_shared_board` in `tests/boards/test_board_choice.py`.
