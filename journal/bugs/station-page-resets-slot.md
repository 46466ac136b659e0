# The station page reset a chosen slot to the default whenever any device changed its state

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** The operator chose slot 1, another device restarted, and Approve gave the spare slot 0.

**Cause.** Each change of a device created the form again, with the default slot and an empty reason.

**Fix.** The page keeps the choice and the reason for each pending board. If the chosen slot gets another generation, the form has no
slot until the operator chooses again.

**Cost.** None.

**Test.** `test_page_keeps_the_selected_slot_and_replaces_only_the_device_that_it_shows` in `tests/boards/test_board_choice.py`.
