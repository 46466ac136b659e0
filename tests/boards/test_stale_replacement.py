"""An approval that the station's store does not contain must not erase a current coordinator."""

import shutil
from contextlib import suppress

import pytest
from board_network import COORDINATOR_HOSTS, requires_root
from test_replaced_coordinator import cut_power

from load_tool.api_client import CONNECTION_ERRORS
from load_tool.errors import LoadToolError
from load_tool.processes import wait_until

pytestmark = requires_root

APPROVAL = ("board", "approve", "--yes", "--coordinator")


def has_store(board):
    return (board.directory / "data/coordinator/store/etcd/marker").exists()


def boot_board(board, text):
    """Starts the board, and waits until it logs `text` once more."""
    count = board.read_log().count(text)
    board.switch_on()
    wait_until(lambda: board.read_log().count(text) > count, f"{board.serial} logs {text!r}")


def test_spares_of_an_abandoned_recovery_replace_no_running_coordinator(network):
    coordinators, _ = network.set_up_redundant_station()
    cut_power(coordinators[0])
    client = network.connect_client(1)
    network.wait_for_states({"coordinator-0": "unavailable"}, client)
    request_id = network.check_answer(client)
    for board in coordinators[1:]:
        cut_power(board)
    coordinators[0].switch_on()
    spares = [network.add_board(f"spare-{index}").switch_on() for index in (1, 2)]
    network.run_on_station(*APPROVAL, 1, "spare-1")
    with pytest.raises(LoadToolError, match="store accept-loss"):
        network.run_on_station(*APPROVAL, 2, "spare-2")

    # The operator does not accept the loss, and repairs the former boards.
    for board in (*spares, coordinators[0]):
        cut_power(board)
    for board in coordinators[1:]:
        board.switch_on()
    network.wait_for_states({"coordinator-0": "unavailable"}, client)
    for board in spares:
        board.switch_on()
    for board in spares:
        board.wait_for_log("cannot add the address")
    for board in spares:
        boot_board(board, "this board is in use")
    network.check_answer(client)
    admissions = client.fetch_json("/v1/boards")["admissions"]
    assert not [record for record in admissions if record["generation"] > 0]
    assert all(map(has_store, coordinators))
    assert client.fetch_json(f"/v1/requests/{request_id}")["id"] == request_id


def reports_loss(client):
    with suppress(*CONNECTION_ERRORS):
        return "accept-loss" in client.fetch_text("/v1/status")


def replace_card(board, directory):
    shutil.rmtree(board.directory)
    shutil.copytree(directory, board.directory)


def test_card_of_a_discarded_history_erases_no_current_coordinator(network):
    coordinators, _ = network.set_up_redundant_station()
    for board in coordinators:
        cut_power(board)
    for board in coordinators:
        shutil.copytree(board.directory, network.directory / f"backup-{board.serial}")
    for board in coordinators[::2]:
        board.switch_on()
    spare = network.add_board("spare").switch_on()
    network.wait_for_states({"coordinator-1": "unavailable"})
    network.wait_for_pending("spare")
    network.run_on_station(*APPROVAL, 1, "spare")
    network.wait_for_states()
    network.check_answer()
    for board in (*coordinators, spare):
        cut_power(board)
    stale_card = shutil.copytree(coordinators[0].directory, network.directory / "stale-card")

    for board in coordinators:
        replace_card(board, network.directory / f"backup-{board.serial}")
        board.switch_on()
    wait_until(lambda: reports_loss(network.connect_client()), "the station reports the loss")
    network.run_on_station("store", "accept-loss")
    network.wait_for_states()
    cut_power(coordinators[0])
    client = network.connect_client(1)
    network.wait_for_states({"coordinator-0": "unavailable"}, client)
    request_id = network.check_answer(client)

    # Only the boards that are now off have that request. The stale card starts first.
    for board in coordinators[1:]:
        cut_power(board)
    replace_card(coordinators[0], stale_card)
    coordinators[0].switch_on()
    boot_board(coordinators[1], "this board is replaced")
    wait_until(
        lambda: COORDINATOR_HOSTS[1] not in coordinators[1].list_addresses(),
        "the board releases its address",
    )
    coordinators[2].switch_on()
    cut_power(coordinators[0])
    assert has_store(coordinators[1])
    network.wait_for_states({"coordinator-0": "unavailable"}, client)
    assert client.fetch_json(f"/v1/requests/{request_id}")["id"] == request_id
