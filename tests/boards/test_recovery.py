"""Replacement of broken coordinators, also without the store, and the return of replaced ones."""

import shutil
from contextlib import suppress

import pytest
from board_network import (
    APPROVAL,
    COORDINATOR_HOSTS,
    ONE_DEVICE,
    STATION,
    UPDATE,
    read_guide_commands,
    requires_root,
)

from library_support import list_pages
from load_tool.api_client import CONNECTION_ERRORS
from load_tool.errors import LoadToolError
from load_tool.processes import wait_until
from load_tool.station import run_command

pytestmark = requires_root

COORDINATOR_APPROVAL = ("board", "approve", "--yes", "--coordinator")
NEW_HOST = "192.168.1.22"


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
    network.run_on_station(*UPDATE)
    for client in map(network.connect_client, range(3)):
        assert client.fetch_json("/v1/status")["notice"] == "Recovered"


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

    network.run_on_station(*COORDINATOR_APPROVAL, 1, "spare-board-1")
    with pytest.raises(LoadToolError, match=r"error: .*was confirmed.*store accept-loss"):
        network.run_on_station(*COORDINATOR_APPROVAL, 2, "spare-board-2")
    network.run_on_station("store", "accept-loss")
    network.wait_for_states()
    network.check_answer()


def test_replaced_board_learns_of_its_replacement_without_a_store(network):
    coordinators, _ = network.set_up_redundant_station()
    survivor, old_board, broken_board = coordinators
    old_board.cut_power()
    spare = network.add_board("spare").switch_on()
    network.wait_for_pending("spare")
    network.wait_for_states({"coordinator-1": "unavailable"})
    network.run_on_station("board", "approve", "spare", "--coordinator", 1, "--yes")
    network.wait_for_states()
    request_id = network.check_answer()

    for board in (survivor, spare, broken_board):
        board.cut_power()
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


def has_store(board):
    return (board.directory / "data/coordinator/store/etcd/marker").exists()


def boot_board(board, text):
    """Starts the board, and waits until it logs `text` once more."""
    count = board.read_log().count(text)
    board.switch_on()
    wait_until(lambda: board.read_log().count(text) > count, f"{board.serial} logs {text!r}")


def test_spares_of_an_abandoned_recovery_replace_no_running_coordinator(network):
    coordinators, _ = network.set_up_redundant_station()
    coordinators[0].cut_power()
    client = network.connect_client(1)
    network.wait_for_states({"coordinator-0": "unavailable"}, client)
    request_id = network.check_answer(client)
    for board in coordinators[1:]:
        board.cut_power()
    coordinators[0].switch_on()
    spares = [network.add_board(f"spare-{index}").switch_on() for index in (1, 2)]
    network.run_on_station(*COORDINATOR_APPROVAL, 1, "spare-1")
    with pytest.raises(LoadToolError, match="store accept-loss"):
        network.run_on_station(*COORDINATOR_APPROVAL, 2, "spare-2")

    # The operator does not accept the loss, and repairs the former boards.
    for board in (*spares, coordinators[0]):
        board.cut_power()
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
        board.cut_power()
    for board in coordinators:
        shutil.copytree(board.directory, network.directory / f"backup-{board.serial}")
    for board in coordinators[::2]:
        board.switch_on()
    spare = network.add_board("spare").switch_on()
    network.wait_for_states({"coordinator-1": "unavailable"})
    network.wait_for_pending("spare")
    network.run_on_station(*COORDINATOR_APPROVAL, 1, "spare")
    network.wait_for_states()
    network.check_answer()
    for board in (*coordinators, spare):
        board.cut_power()
    stale_card = shutil.copytree(coordinators[0].directory, network.directory / "stale-card")

    for board in coordinators:
        replace_card(board, network.directory / f"backup-{board.serial}")
        board.switch_on()
    wait_until(lambda: reports_loss(network.connect_client()), "the station reports the loss")
    network.run_on_station("store", "accept-loss")
    network.wait_for_states()
    coordinators[0].cut_power()
    client = network.connect_client(1)
    network.wait_for_states({"coordinator-0": "unavailable"}, client)
    request_id = network.check_answer(client)

    # Only the boards that are now off have that request. The stale card starts first.
    for board in coordinators[1:]:
        board.cut_power()
    replace_card(coordinators[0], stale_card)
    coordinators[0].switch_on()
    boot_board(coordinators[1], "this board is replaced")
    wait_until(
        lambda: COORDINATOR_HOSTS[1] not in coordinators[1].list_addresses(),
        "the board releases its address",
    )
    coordinators[2].switch_on()
    coordinators[0].cut_power()
    assert has_store(coordinators[1])
    network.wait_for_states({"coordinator-0": "unavailable"}, client)
    assert client.fetch_json(f"/v1/requests/{request_id}")["id"] == request_id


def test_approval_from_a_backup_keeps_the_registered_addresses(network):
    network.create_station(*ONE_DEVICE, coordinator_count=1)
    station = network.directory / STATION
    backup = shutil.copytree(station, network.directory / "backup")
    network.edit_spec(COORDINATOR_HOSTS[0], NEW_HOST)
    network.run_on_station("enroll")
    registry_file = network.directory / "cooperative/registry"
    registry = registry_file.read_bytes()
    shutil.rmtree(station)
    backup.rename(station)
    spare = network.add_board("spare").switch_on()
    with pytest.raises(LoadToolError, match=r"no board was approved: .* may be an outdated copy"):
        network.run_on_station(*APPROVAL, 0, "--new-api-key")
    network.edit_spec(COORDINATOR_HOSTS[0], NEW_HOST)
    network.run_on_station("enroll")
    network.run_on_station(*APPROVAL, 0, "--new-api-key")
    assert NEW_HOST in str(spare.list_addresses())
    assert registry_file.read_bytes() == registry


def test_approval_through_the_store_refuses_a_host_that_the_station_lacks(network):
    _, non_voter = network.set_up_minimal_station(2)
    network.edit_spec(COORDINATOR_HOSTS[1], NEW_HOST)
    network.run_on_station("enroll")
    non_voter.break_down()
    network.add_board("spare").switch_on()
    network.wait_for_states({"coordinator-1": "unavailable"})
    network.wait_for_pending("spare")
    with pytest.raises(LoadToolError, match=f"no board was approved: .* has enrolled {NEW_HOST}"):
        network.run_on_station(*APPROVAL, 1)
    network.edit_spec(NEW_HOST, COORDINATOR_HOSTS[1])
    network.run_on_station("enroll")
    network.run_on_station(*APPROVAL, 1)
    network.wait_for_states()


def test_enrolled_code_that_the_station_lacks_gives_no_coordinator_its_files(network):
    voter, _ = network.set_up_minimal_station(2)
    network.edit_spec("device_count = 1", "device_count = 2")
    network.run_on_station("enroll")
    voter.cut_power()
    run_command("ip", "route", "add", "unreachable", COORDINATOR_HOSTS[0])  # Saves the timeouts.
    spare = network.add_board("spare").switch_on()
    spare.wait_for_log("is blank")
    survivor = network.connect_client(1)
    wait_until(
        lambda: survivor.fetch_json("/v1/status")["coordinators"][0]["state"] == "unavailable",
        "coordinator 1 has lost coordinator 0",
    )
    replacement = ("replace", "--coordinator", 0)
    key = network.read_api_key()
    for command in (replacement, (*replacement, "--new-api-key"), (*APPROVAL, 0)):
        with pytest.raises(LoadToolError, match="has enrolled another n, k, f or address"):
            network.run_on_station(*command)
    assert not (spare.directory / "coordinator").exists()
    assert network.read_api_key() == key

    network.edit_spec("device_count = 2", "device_count = 1")
    network.run_on_station("enroll")
    network.edit_spec("device_count = 1", "device_count = 2")  # `replace` ignores an edit.
    assert "Wrote" in network.run_on_station(*replacement)
    assert (
        "device_count = 1"
        in (network.directory / STATION / "coordinator-0/coordinator.toml").read_text()
    )


def test_recovery_gives_the_station_the_current_library(network):
    coordinators = network.set_up_minimal_station(3)
    for board in coordinators[1:]:
        board.break_down()
    coordinators[0].cut_power()  # Last, so that it lacks no write of the store.
    (network.directory / "rust.txt").write_text("Against rust, spray 2.5 kg/ha.")
    with pytest.raises(LoadToolError, match="no station has it"):
        network.run_codedlm("library", "add", "rust.txt", "--cooperative", "cooperative")
    coordinators[0].switch_on()
    for index in (1, 2):
        network.add_board(f"spare-{index}").switch_on()
        network.run_on_station(
            "board", "approve", f"spare-{index}", "--coordinator", index, "--yes"
        )
    client = network.connect_client()
    wait_until(lambda: list_pages(client, "rust") is not None, "the library is served")
    assert [name for name, _ in list_pages(client, "rust")] == ["rust.txt"]
