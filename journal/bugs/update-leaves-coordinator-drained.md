# A rolling `station update` left a coordinator drained, if its board's device had moved to a board of its own

**Found by** an independent tester of the boards (a model).

**How it showed.** In a layout with shared boards, device 1 was swapped for a spare. A later update of a device option exited 0, and
coordinator 1 stayed drained for 30 minutes.

**Cause.** The status took a device's `board` from the layout, which a swap does not change. The drain for the spare therefore drained
coordinator 1, and the update relied on a restart to end that drain. `codedlm drain --device` made the same mistake.

**Fix.** A device has a board of its own in the status if the station has recorded different serial numbers for it and the coordinator.
The update also ends a drain whose coordinator it has not restarted, which covers stations of earlier versions and failed installations.
`board approve --coordinator` used the same member to find the device that it revokes, and now reads the layout.

**Cost.** None. The health's margin still counts such a device with its former coordinator, which is the cautious side.

**Test.** `test_repeated_setup_and_recovery_of_a_shared_board` in `tests/boards/test_board_choice.py`.
