# An update that added a coordinator forgot an undiscovered first board

- **Found by.** An independent tester of the boards' fixes (a model), by reading.
- **How it showed.** The store had no serial of a device's board yet, and the command did not discover that board. It named the device and exited 1,
  but took it for a manually installed host, and kept no record of it.
- **Cause.** The board's index in `first-boards.toml` came from the edited `station.toml`, in which another coordinator shifts the devices.
- **Fix.** The index comes from the `station.toml` before the edit.
- **Limit.** The file names no nodes, so a later update has the shifted index. That matters only for a board that has still reached neither a
  coordinator nor the operator's computer on TCP port 7400, which the guide requires.
- **Cost.** None.
- **Test.** `test_update_that_adds_a_coordinator_remembers_an_unrecorded_board` in `tests/boards/test_update_unverified_nodes.py`.
