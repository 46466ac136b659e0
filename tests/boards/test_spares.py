"""A spare that was approved in advance takes over a failed node without an operator."""

import pytest
from board_network import COORDINATOR_HOSTS, requires_root

from load_tool.errors import LoadToolError
from load_tool.processes import wait_until

pytestmark = requires_root


def wait_for_serial(network, role, node_id, serial):
    def has_serial():
        nodes = network.fetch_boards()["nodes"]
        return (role, node_id, serial) in [(n["role"], n["id"], n["serial"]) for n in nodes]

    wait_until(has_serial, f"{role} {node_id} is on board {serial}")
    network.wait_for_states()


def test_spares_take_over_a_device_and_only_a_secured_one_a_coordinator(network):
    timeout_option = ("--coordinator-option", "board_failure_timeout_seconds=6")
    network.create_station("--devices", 4, "-k", 1, "-f", 1, *timeout_option)
    boards = [network.add_board(f"board-{index}").switch_on() for index in range(7)]
    serials = ",".join(board.serial for board in boards[:3])
    network.run_on_station("station", "setup", "--yes", "--coordinator-boards", serials)
    network.wait_for_states()
    spare_serials = ["plain-1", "plain-2", "secured", "withdrawn"]
    spares = [network.add_board(serial).switch_on() for serial in spare_serials]
    network.wait_for_pending(*spare_serials)
    network.run_on_station("board", "spare", "withdrawn")
    network.run_on_station("board", "spare", "plain-1")
    network.run_on_station("board", "spare", "plain-2")
    network.run_on_station("board", "spare", "secured", "--secured", "--yes")
    network.run_on_station("board", "spare", "withdrawn", "--withdraw")
    with pytest.raises(LoadToolError, match="no spare has the serial number"):
        network.run_on_station("board", "spare", "withdrawn", "--withdraw")
    assert "one of the coordinators [0,1,2]" in network.run_on_station("board", "list")
    assert "spares: 3, secured: 1" in network.run_on_station("status")

    boards[2].break_down()
    wait_for_serial(network, "coordinator", 2, "secured")
    assert COORDINATOR_HOSTS[2] in spares[2].list_addresses()
    network.check_answer(network.connect_client(2))

    boards[3].break_down()
    wait_for_serial(network, "device", 0, "plain-1")

    boards[4].start_lying()

    def is_liar_replaced_after_answer():
        network.check_answer()
        return network.fetch_boards()["spares"] == []

    wait_until(is_liar_replaced_after_answer, "the last spare is used up")
    wait_for_serial(network, "device", 1, "plain-2")
    network.check_answer()
    status = network.connect_client().fetch_json("/v1/status")
    assert [(action["kind"], action["node"]) for action in status["remediation"]["actions"]] == [
        ("takeover", "coordinator-2"),
        ("takeover", "device-0"),
        ("exclusion", "device-1"),
        ("takeover", "device-1"),
    ]


@pytest.mark.xfail(strict=True, reason="only a running agent removes it", raises=AssertionError)
def test_stopped_agent_releases_the_address_of_its_coordinator(network):
    [board] = network.set_up_minimal_station(1)
    board.switch_off()
    assert board.list_addresses() == {board.address}
