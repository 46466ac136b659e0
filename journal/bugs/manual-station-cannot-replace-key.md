# `station update --new-api-key` refused a station that has only manually installed hosts

**Found by** an independent tester of the operator's tools (a model). Its script was lost, so the case was reconstructed from the code.

**How it showed.** The command said that no board with the join file runs the nodes, and wrote no key.

**Cause.** A regression from [the refusal of an update that discovers no board](update-without-boards-claims-success.md), which also covered a
station that has none.

**Fix.** The refusal applies unless the store shows that no node has a board. The command then writes the nodes' directories, and names the hosts
that need them.

**Cost.** Such a station must have its store for an update.

**Test.** `test_station_without_boards_gets_a_new_key` in `tests/boards/test_update_unverified_nodes.py`.
