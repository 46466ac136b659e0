# After `enroll`, an update that discovered no coordinator's board said that the change did not concern them

**Found by** the author of the fixes of `station update` (a model), in a search for false successes after a discovery that misses boards, as
it can under heavy overload.

**How it showed.** An edit of the coordinators' options was enrolled, and the update discovered only the device. It exited 0.

**Cause.** Without a coordinator's board, the command took the enrolled `station.toml` for the installed one.

**Fix.** If a coordinator that may have a board is not discovered, and no discovered one has the enrolled files, the command asks the station for
its `station.toml`.

**Failed attempt.** The first fix trusted the store's serials as soon as it had any. Under load, its test once ran the update before the store had
recorded the coordinator's board, which happens only at a report after `station setup`. While the store lacks a board of `first-boards.toml`, that
board's nodes now count as a board's. This rule first covered [too many nodes](lost-first-board-blocks-updates.md).

**Cost.** In that case, coordinators of version 0.3.0 or earlier make the command fail until a coordinator's board is discovered.

**Test.** `test_undiscovered_coordinator_lacks_a_change_that_was_enrolled` in `tests/boards/test_update_unverified_nodes.py`.
