"""Kills the commands that restart or replace boards at each step. Too slow for the default stages.

Each command is then repeated in the same directory, or in a copy from before the killed run.
"""

import shutil
import subprocess

import pytest
from board_network import BACKUP, COORDINATOR_HOSTS, ONE_DEVICE, STATION, UPDATE, requires_root

from interruptions import check_each_step
from load_tool.errors import LoadToolError
from load_tool.processes import wait_until
from load_tool.station import get_binary_path

pytestmark = requires_root

SYSCALLS = ["/^rename", "connect"]
each_syscall = pytest.mark.parametrize("syscall", SYSCALLS)
each_directory = pytest.mark.parametrize("directory", [STATION, BACKUP], ids=["same", "old-copy"])


def renew_backup(network):
    shutil.rmtree(network.directory / "backup", ignore_errors=True)
    network.back_up_cooperative()


def continue_in(network, directory):
    """An operator who has restored the backup has lost the files that the killed run wrote."""
    if directory == BACKUP:
        shutil.rmtree(network.directory / "cooperative")
        shutil.copytree(network.directory / "backup", network.directory / "cooperative")


def check_each_network_step(network, check_step, syscall):
    first_poll_number = 12 if syscall == "connect" else 100
    check_each_step(check_step, [syscall], network.directory, first_poll_number)


def test_initialization_is_finished_by_the_command_that_its_error_names(network):
    arguments = ("init", "--coordinator", COORDINATOR_HOSTS[0], "--allow-unsafe-layout")
    arguments += (*ONE_DEVICE, "--coordinator-option", "data_directory=data")
    host = network.add_board("manual", COORDINATOR_HOSTS[0])

    def check_step(run, index):
        network.run_codedlm("cooperative", "init", "--directory", "cooperative")
        result = run(*arguments, "--directory", STATION)
        if result.returncode != 0:
            try:
                network.run_on_station(*arguments)
            except LoadToolError as error:
                assert "run `codedlm enroll`" in str(error)
                network.run_on_station("enroll")
        network.install_node(host, "coordinator", 0)
        wait_until(lambda: any(host.directory.glob("spec-cache/*")), "the store has the spec")
        network.run_codedlm("cooperative", "sync", "--cooperative", "cooperative")
        assert network.fetch_spec()["generation"] == 1
        host.switch_off()
        host.directory.rename(f"{host.directory}-{index}")
        shutil.rmtree(network.directory / "cooperative")
        return result

    check_each_network_step(network, check_step, "/^rename")


@each_directory
@each_syscall
@pytest.mark.parametrize("change", ["option", "address"])
def test_update_takes_effect_and_ends_its_drain(network, change, syscall, directory):
    [board] = network.set_up_minimal_station(1)
    request_id = network.check_answer()
    arguments = (*UPDATE, "--all-at-once")

    def check_step(run, index):
        host, generation = network.coordinator_hosts[0], network.fetch_spec()["generation"]
        if change == "address":
            expected_text = f"192.168.1.{20 + index}"
            network.edit_spec(host, expected_text)
            network.coordinator_hosts = [expected_text]
        else:
            expected_text = f'notice = "Edit {index}"'
            if index == 0:
                network.add_option("coordinator", expected_text)
            else:
                network.edit_spec(f'notice = "Edit {index - 1}"', expected_text)
        renew_backup(network)
        result = run(*arguments, "--directory", STATION)
        if result.returncode != 0:
            continue_in(network, directory)
            network.run_on_station(*arguments)
        assert expected_text in board.read_config("coordinator")
        network.wait_for_states()
        # A directory that has only the new address repeats the change as a recovery.
        assert network.fetch_spec()["generation"] - generation in (1, 1 + (change == "address"))
        assert "drained" not in network.run_on_station("status")
        network.run_codedlm("cooperative", "sync", "--cooperative", "cooperative")
        assert network.connect_client().fetch_json(f"/v1/requests/{request_id}")["id"] == request_id
        return result

    check_each_network_step(network, check_step, syscall)


@each_directory
def test_renewal_keeps_a_trusted_certificate(network, directory):
    network.set_up_minimal_station(3)
    network.back_up_cooperative()
    arguments = ("cooperative", "renew", "--cooperative", "cooperative")

    def check_step(run, _index):
        result = run(*arguments)
        for coordinator_id in range(3):
            network.connect_client(coordinator_id).fetch_json("/v1/keys")
        continue_in(network, directory)
        assert network.run_codedlm(*arguments).count("valid until") == 3
        return result

    check_each_step(check_step, ["connect"], network.directory)


@each_directory
@each_syscall
@pytest.mark.parametrize("options", [(), ("--new-api-key",)], ids=["with-store", "new-key"])
def test_replacement_of_a_coordinator_gives_files_that_serve(network, options, syscall, directory):
    if options and syscall == "connect":
        pytest.skip("without a coordinator, no connection changes anything")
    network.create_station(
        *ONE_DEVICE, "--coordinator-option", "data_directory=data", coordinator_count=1
    )
    host = network.add_board("manual", COORDINATOR_HOSTS[0])
    network.install_node(host, "coordinator", 0)
    states = {"coordinator-0": "paused", "device-0": "unavailable"}
    arguments = ("replace", "--coordinator", 0, *options)
    host.wait_for_log("serves the API")
    network.wait_for_states(states)

    def check_step(run, _index):
        previous_key = network.read_api_key()
        renew_backup(network)
        if options:
            host.switch_off()
        result = run(*arguments, "--directory", STATION)
        if result.returncode != 0:
            continue_in(network, directory)
            network.run_on_station(*arguments)
        network.install_node(host, "coordinator", 0)
        wait_until(lambda: can_list_keys(network), "the directory's key is valid")
        network.wait_for_states(states)
        if options:
            network.check_key_is_refused(previous_key, 0)
        return result

    check_each_network_step(network, check_step, syscall)


def can_list_keys(network):
    command = (get_binary_path(), "key", "list", "--directory", network.directory / STATION)
    return subprocess.run(command, capture_output=True).returncode == 0


def repeat_approval(network, arguments):
    """The repetition fails if the killed run has approved the board, which is then not pending."""
    try:
        network.run_on_station(*arguments)
    except LoadToolError as error:
        print(error)
        assert "pending" in str(error) or "is running" in str(error)


@each_directory
def test_approval_replaces_a_coordinator_once(network, directory):
    board = network.set_up_minimal_station(3)[2]
    request_id = network.check_answer()
    network.back_up_cooperative()

    def check_step(run, index):
        nonlocal board
        board.break_down()
        board = network.add_board(f"spare-{index}").switch_on()
        network.wait_for_pending(board.serial)
        network.wait_for_states({"coordinator-2": "unavailable"})
        arguments = ("board", "approve", board.serial, "--yes", "--coordinator", 2)
        result = run(*arguments, "--directory", STATION)
        if result.returncode != 0:
            continue_in(network, directory)
            repeat_approval(network, arguments)
        network.wait_for_states()
        node = network.fetch_boards()["nodes"][2]
        assert (node["serial"], node["generation"]) == (board.serial, index + 1)
        assert (
            network.connect_client(2).fetch_json(f"/v1/requests/{request_id}")["id"] == request_id
        )
        return result

    check_each_step(check_step, ["connect"], network.directory)


def test_approval_without_the_store_loses_no_request(network):
    boards = network.set_up_minimal_station(3)
    request_id = network.check_answer()
    network.back_up_cooperative()

    def check_step(run, index):
        boards[1].switch_off()
        boards[2].break_down()
        boards[2] = network.add_board(f"spare-{index}").switch_on()
        boards[2].wait_for_log("is blank")
        wait_until(lambda: not can_list_keys(network), "the store has stopped")
        arguments = ("board", "approve", boards[2].serial, "--yes", "--coordinator", 2)
        result = run(*arguments, "--directory", STATION)
        if result.returncode != 0:
            continue_in(network, [STATION, BACKUP][index % 2])
            repeat_approval(network, arguments)
        boards[1].switch_on()
        network.wait_for_states()
        assert (
            network.connect_client(2).fetch_json(f"/v1/requests/{request_id}")["id"] == request_id
        )
        return result

    check_each_network_step(network, check_step, "connect")


def test_approval_of_a_secured_spare_can_be_repeated(network):
    network.set_up_minimal_station(3)
    network.back_up_cooperative()
    network.add_board("spare").switch_on()
    arguments = ("board", "spare", "spare", "--secured", "--yes")

    def check_step(run, _index):
        network.wait_for_pending("spare")
        result = run(*arguments, "--directory", STATION)
        network.run_codedlm(*arguments, "--directory", BACKUP)
        assert [spare["coordinators"] for spare in network.fetch_boards()["spares"]] == [[0, 1, 2]]
        network.run_on_station("board", "spare", "spare", "--withdraw")
        return result

    check_each_step(check_step, ["connect"], network.directory)
