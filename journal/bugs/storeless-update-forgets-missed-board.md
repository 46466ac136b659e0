# An update that began without the store forgot a running board that it had not discovered

**Found by** an independent tester of the operator's tools (a model). Its script was lost, so the case was reconstructed from the code.

**How it showed.** The update failed because of the undiscovered device, but its repetition exited 0 and said that the change did not concern it.

**Cause.** A running node without a board's serial in the store [counts as manually installed](update-without-boards-claims-success.md), and leaves
the record. Without the store, no node had a serial.

**Fix.** A node counts as manually installed only if the store has answered.

**Cost.** A manually installed host stays in the record until an update begins with the store.

**Test.** `test_update_without_the_store_remembers_an_undiscovered_board` in `tests/boards/test_update_unverified_nodes.py`.
