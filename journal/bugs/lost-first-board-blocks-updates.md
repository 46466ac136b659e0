# After the loss of the store, every update of a station with a manually installed device failed

- **Found by.** An independent tester of the boards' fixes (a model).
- **How it showed.** After a recovery without any coordinator, each update named the manually installed device, also once it had its files.
- **Cause.** A regression from [an earlier fix](undiscovered-coordinator-hides-enrolled-change.md). The new store never gets the serial of a broken
  first board, and one such serial made every node of generation 0 count as a board's.
- **Fix.** An unrecorded first board counts only for the nodes at its index in the station's layout.
- **Cost.** None.
- **Test.** `tests/boards/test_update_unverified_nodes.py`, `test_unrecorded_first_board_makes_no_manual_host_a_board`.
