"""The operator's computer replaces two broken coordinators."""

import pytest
from board_network import read_guide_commands, requires_root

from load_tool.errors import LoadToolError
from load_tool.processes import wait_until

pytestmark = requires_root


@pytest.mark.starts_first
def test_guide_recovers_from_two_broken_coordinators(network):
    coordinators, devices = network.set_up_redundant_station()
    liar = devices[0]
    network.cause_exclusion(liar, 0)
    liar.write_blank_image()
    liar.switch_on()
    request_id = network.check_answer()
    commands = read_guide_commands("Recover from two broken coordinators")
    for board, command in zip(coordinators[1:], commands, strict=True):
        board.break_down()
        network.add_board(command[2]).switch_on()
    wait_until(
        lambda: network.connect_client().fetch_json("/v1/status")["margin"]["coordinators"] == -1,
        "one coordinator must return",
    )

    for arguments, message in (
        (("board", "approve", liar.serial, "--yes", *commands[0][3:]), "cannot become a coord"),
        (["0" if word == "1" else word for word in commands[0]], "is running"),
        (commands[0], r"(?s)is lost, which can be.*no board was approved"),
    ):
        with pytest.raises(LoadToolError, match=message):
            network.run_codedlm(*arguments)
    assert "--coordinator 2" in network.run_codedlm(*commands[0], input_text="y\n")
    assert "The store runs again" in network.run_codedlm(*commands[1], input_text="y\n")
    network.wait_for_states({"device-0": "excluded"})
    assert network.connect_client(2).fetch_json(f"/v1/requests/{request_id}")["id"] == request_id
    network.check_answer(network.connect_client(1))

    coordinators[1].set_link("up")
    coordinators[1].switch_on()
    network.wait_for_pending(liar.serial, coordinators[1].serial)
    network.edit_spec("[coordinator_options]\n", "[coordinator_options]\nnotice = 'Recovered'\n")
    assert "Boards updated: 3." in network.run_on_station("station", "update")


def test_write_that_only_the_broken_coordinators_had_is_reported(network):
    """The survivor runs throughout, and without a model the spares reach no device."""
    coordinators, _ = network.set_up_redundant_station()
    coordinators[0].set_link("down")
    client = network.connect_client(1)
    network.wait_for_states({"coordinator-0": "unavailable"}, client)
    client.fetch_json("/v1/keys", "POST", {"user": "maria"})
    for board in coordinators[1:]:
        board.break_down()
        network.add_board(f"spare-{board.serial}").switch_on()
    coordinators[0].set_link("up")

    approval = ("board", "approve", "--yes", "--coordinator")
    network.run_on_station(*approval, 1, "spare-board-1")
    with pytest.raises(LoadToolError, match=r"error: .*was confirmed.*store accept-loss"):
        network.run_on_station(*approval, 2, "spare-board-2")
    network.run_on_station("store", "accept-loss")
    network.wait_for_states()
    network.check_answer()
