# `codedlm upgrade` ran two installations at once on a board with a coordinator and a device

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** On shared boards with DHCP addresses, the command failed with "dpkg frontend lock was locked by another process".

**Cause.** It ran one installation for each address. The status has the added address for such a coordinator, and the DHCP address for its device.

**Fix.** It installs at the address of each board's first node, and waits for that node. A second node that still runs the former version then gets
its own installation. Trusting the layout alone was rejected, because `replace` can move a shared device to a manually installed host of its own,
which the status does not show.

**Cost.** The two hosts of such a pair are upgraded in turn.

**Test.** `test_shared_board_with_two_addresses_gets_one_installation` in `tests/maintenance/test_upgrade_order.py`.
