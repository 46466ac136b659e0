# An update that added a coordinator forgot an undiscovered first board

- **Found by.** An independent tester of the boards' fixes (a model), by reading.
- **How it showed.** The store had no serial of a device's board yet, and the command did not discover that board. It named the device and exited 1,
  but took it for a manually installed host, and kept no record of it.
- **Cause.** The board's index in `first-boards.toml` came from the edited `station.toml`, in which another coordinator shifts the devices.
- **Fix.** The index comes from the `station.toml` before the edit.
- **Still open.** The file names no nodes, so a later update has the shifted index. That matters only for a board that has still reached neither a
  coordinator nor the operator's computer on TCP port 7400, which the guide requires. A rule without the index [blocked updates for good](lost-first-board-blocks-updates.md).
  Adding the nodes' names to the file was not tried, and would help no existing station.
  `test_update_after_an_added_coordinator_remembers_an_unrecorded_board` is expected to fail.
- **Cost.** None.
- **Test.** `test_update_that_adds_a_coordinator_remembers_an_unrecorded_board` in `tests/boards/test_update_unverified_nodes.py`.

**Closed in 0.5.0.** Nothing records missed boards: each pulls [the spec](../station-spec.md) when it reports. Test: `test_board_that_missed_a_change_pulls_it_when_it_reports_again`.
