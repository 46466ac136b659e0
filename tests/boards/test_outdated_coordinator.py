"""A coordinator that has missed `--new-api-key` gives no spare the replaced key."""

import re

import pytest
from board_network import COORDINATOR_HOSTS, STATION, requires_root
from test_outdated_directory import APPROVAL, check_key_is_refused, read_api_key, set_up_station
from test_replaced_coordinator import cut_power

from load_tool.errors import LoadToolError
from load_tool.processes import wait_until
from load_tool.station import run_command

pytestmark = requires_root


def test_approval_fails_until_the_outdated_coordinator_is_updated(network):
    boards = set_up_station(network, 3)
    former_key = read_api_key(network, STATION)
    cut_power(boards[0])
    network.wait_for_states({"coordinator-0": "unavailable"}, client=network.connect_client(2))
    update = ("station", "update", "--all-at-once")
    with pytest.raises(LoadToolError, match="all other boards are updated"):
        network.run_on_station(*update, "--new-api-key")
    client = network.connect_client(2)
    boards[0].switch_on()
    network.wait_for_states(client=client)

    cut_power(boards[1])
    spare = network.add_board("spare").switch_on()
    network.wait_for_states({"coordinator-1": "unavailable"}, client=client)
    for board in boards[::2]:
        spare.wait_for_log(f"{board.address}: this board is pending")
    with pytest.raises(LoadToolError, match="could give the board a replaced one"):
        network.run_on_station(*APPROVAL, 1)

    network.run_on_station(*update)
    network.wait_for_states({"coordinator-1": "unavailable"}, client=client)
    # The restart has emptied the pending boards of coordinator 0.
    spare = network.add_board("second").switch_on()
    for board in boards[::2]:
        spare.wait_for_log(f"{board.address}: this board is pending")
    network.run_on_station("board", "approve", spare.serial, "--yes", "--coordinator", 1)
    network.wait_for_states(client=client)
    check_key_is_refused(network, former_key, COORDINATOR_HOSTS[1])


def test_outdated_coordinator_that_the_command_cannot_reach_installs_no_spare(network):
    boards = set_up_station(network, 3)
    client, former_key = network.connect_client(2), "sk-" + "0" * 64
    (boards[0].directory / "coordinator/api-key").write_text(former_key)
    boards[0].switch_on()
    wait_until(lambda: boards[0].read_log().count("serves the API") == 2, "coordinator 0 restarts")
    network.wait_for_states(client=client)

    cut_power(boards[1])
    for host in COORDINATOR_HOSTS[:2]:
        run_command("ip", "route", "add", "unreachable", host)
    network.wait_for_states({"coordinator-1": "unavailable"}, client=client)
    spare = network.add_board("spare").switch_on()
    for board in boards[::2]:
        spare.wait_for_log(f"{board.address}: this board is pending")
    current_addresses = (COORDINATOR_HOSTS[2], boards[2].address)
    for address in current_addresses:
        spare.run_program("ip", "route", "add", "unreachable", address)
    network.run_on_station(*APPROVAL, 1)
    wait_until(
        lambda: re.search("approved as|another administrator's key", spare.read_log()),
        "the outdated coordinator has the approval",
    )

    for address in current_addresses:
        spare.run_program("ip", "route", "delete", "unreachable", address)
    run_command("ip", "route", "delete", "unreachable", COORDINATOR_HOSTS[1])
    network.wait_for_states(client=client)
    check_key_is_refused(network, former_key, COORDINATOR_HOSTS[1])
