"""A replaced coordinator that returns first must not keep its successor from its address."""

from board_network import requires_root

from load_tool.processes import wait_until
from load_tool.station import run_command

pytestmark = requires_root


def cut_power(board):
    """Stops the board, and removes the coordinator's address that its agent has added."""
    board.switch_off()
    script = f"address flush dev eth0\naddress add {board.address}/24 dev eth0\n"
    run_command(*board._prefix, "ip", "-batch", "-", input_text=script)


def test_replaced_board_learns_of_its_replacement_without_a_store(network):
    coordinators, _ = network.set_up_redundant_station()
    survivor, old_board, broken_board = coordinators
    cut_power(old_board)
    spare = network.add_board("spare").switch_on()
    network.wait_for_pending("spare")
    network.wait_for_states({"coordinator-1": "unavailable"})
    network.run_on_station("board", "approve", "spare", "--coordinator", 1, "--yes")
    network.wait_for_states()
    request_id = network.check_answer()

    for board in (survivor, spare, broken_board):
        cut_power(board)
    old_board.switch_on()
    survivor.switch_on()
    wait_until(
        lambda: (
            "this board is replaced" in old_board.read_log()
            and len(old_board.list_addresses()) == 1
        ),
        "it has released the coordinator's address",
    )
    assert (old_board.directory / "data/coordinator/store").exists()
    spare.switch_on()
    network.wait_for_states({"coordinator-2": "unavailable"})
    network.wait_for_pending(old_board.serial)
    assert not (old_board.directory / "coordinator").exists()
    assert not (old_board.directory / "data/coordinator/store").exists()
    assert network.connect_client(1).fetch_json(f"/v1/requests/{request_id}")["id"] == request_id
