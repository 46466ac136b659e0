"""`station update` beside a replaced board, and beside one that cannot restart."""

import pytest
from board_network import requires_root
from test_replaced_coordinator import cut_power

from load_tool.errors import LoadToolError

pytestmark = requires_root

KEY_CHANGE = ("station", "update", "--new-api-key", "--all-at-once")


def set_up_three_coordinators(network):
    network.create_station("--devices", 1, "-k", 1, "-f", 0)
    boards = [network.add_board(serial).switch_on() for serial in "abcd"]
    network.run_on_station("station", "setup", "--yes", "--coordinator-boards", "a,b,c")
    network.wait_for_states()
    return boards[:3]


def is_station_drained(network):
    return network.connect_client().fetch_json("/v1/maintenance")["is_station_drained"]


def test_replaced_board_gets_no_new_key(network):
    replaced = set_up_three_coordinators(network)[1]
    cut_power(replaced)
    spare = network.add_board("spare").switch_on()
    network.wait_for_pending("spare")
    network.wait_for_states({"coordinator-1": "unavailable"})
    network.run_on_station("board", "approve", "spare", "--coordinator", 1, "--yes")
    network.wait_for_states()
    cut_power(spare)
    network.wait_for_states({"coordinator-1": "unavailable"})
    key_file = replaced.directory / "coordinator/api-key"
    former_key = key_file.read_text()

    # This board reaches no coordinator, so only the station knows that it has been replaced.
    rules = "table ip isolation { chain output { type filter hook output priority 0; %s; }; }"
    replaced.run_program("nft", rules % "ip daddr 192.168.1.10-192.168.1.12 drop")
    replaced.switch_on().wait_for_log("serves the API")
    with pytest.raises(LoadToolError, match="no board with the join file runs coordinator 1"):
        network.run_on_station(*KEY_CHANGE)
    assert key_file.read_text() == former_key
    assert not is_station_drained(network)


def test_failed_rollback_resumes_a_station_that_can_serve(network):
    broken = set_up_three_coordinators(network)[2]
    broken.switch_off()
    data_directory = broken.directory / "data/coordinator"
    data_directory.rename(broken.directory / "lost-data")
    data_directory.touch()  # The coordinator then exits at each start.
    broken.switch_on().wait_for_log("exited")
    network.wait_for_states({"coordinator-2": "unavailable"})
    with pytest.raises(LoadToolError, match="the rollback failed too"):
        network.run_on_station(*KEY_CHANGE)
    assert not is_station_drained(network)
    network.check_answer()
