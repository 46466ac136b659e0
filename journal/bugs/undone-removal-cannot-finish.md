# An update that undid the interrupted removal of a coordinator could not finish

**Found by** an independent tester of the operator's tools (a model). Its script was lost, so the case was reconstructed from the code.

**How it showed.** The removal of coordinator 3 was interrupted, and its table was put back. With a device on its board, the repeated command
failed with "there is no coordinator 3". With its board off, it failed with an error about the coordinator's `id`.

**Cause.** [An earlier fix](removal-rollback-fails.md) ordered the boards by the difference between the former and the new `station.toml`. After an
undone edit those are equal, although the running coordinators lack the node. In the second case, the command ended the interrupted update by making
the absent coordinator's files from the `station.toml` that lacked it.

**Fix.** The running station decides: a non-voter that it does not list, or has no contact with, is not drained, and is awaited only after all
boards have their files. A device on its board is drained as usual. The list of missed nodes considers only the enrolled nodes.

**Wrong guess.** The interrupted removal of a device was undone correctly before the fix, with its board on or off.

**Cost.** None.

**Test.** `test_interrupted_removal_of_a_coordinator_is_undone` and `test_interrupted_removal_is_undone_without_the_former_board` in
`tests/boards/test_update_readded_node.py`.
