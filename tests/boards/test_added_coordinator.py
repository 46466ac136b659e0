"""A coordinator that `station update` adds to a running station."""

import pytest
from board_network import COORDINATOR_HOSTS, STATION, requires_root

from load_tool.errors import LoadToolError

pytestmark = requires_root


def test_coordinator_that_missed_the_update_does_not_stop_the_added_one(network):
    network.create_station("--devices", 1, "-k", 1, "-f", 0)
    boards = [network.add_board(serial).switch_on() for serial in "abcd"]
    network.run_on_station("station", "setup", "--yes", "--coordinator-boards", "a,b,c")
    network.wait_for_states()
    spec_file = network.directory / STATION / "station.toml"
    text = spec_file.read_text()
    table = text.rpartition("[[coordinators]]")[2].replace(COORDINATOR_HOSTS[2], "192.168.1.13")
    spec_file.write_text(f"{text}\n[[coordinators]]{table}")
    boards[2].switch_off()
    network.wait_for_states({"coordinator-2": "unavailable"})
    with pytest.raises(LoadToolError):
        network.run_on_station("station", "update", "--all-at-once")
    spare = network.add_board("spare").switch_on()
    network.wait_for_pending("spare")
    network.run_on_station("board", "approve", "spare", "--coordinator", 3, "--yes")
    for host in COORDINATOR_HOSTS[:2]:
        spare.wait_for_log(f"{host}: this board is in use as coordinator-3")
    network.wait_for_states({"coordinator-2": "unavailable"})

    boards[2].switch_on()
    spare.wait_for_log(f"{COORDINATOR_HOSTS[2]}: this board is not configured")
    network.wait_for_states()
    # One updated voter is now as many as the outdated ones.
    boards[1].switch_off()
    network.wait_for_states({"coordinator-1": "unavailable"})
    assert spare.read_log().count("coordinator 3 serves the API") == 1
    assert "192.168.1.13" in spare.list_addresses()
