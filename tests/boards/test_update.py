"""`codedlm station update` either applies a change fully, or leaves the station as it was."""

import signal
import subprocess

import pytest
from board_network import COORDINATOR_HOSTS, STATION, requires_root

from load_tool.api_client import HttpStatusError
from load_tool.errors import LoadToolError
from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command
from maintenance_load import run_checked_load

pytestmark = requires_root

UPDATE = ("station", "update")
COORDINATOR_OPTIONS = "[coordinator_options]\n"
DEVICE_OPTIONS = "[device_options]\n"


def read_board_configs(network):
    paths = sorted(network.directory.glob("board-*/*/*.toml"))
    assert len(paths) == 11  # Each coordinator also has station.toml.
    return [path.read_text() for path in paths]


def check_failed_update(network, old_text, new_text, options, expected_error):
    configs = read_board_configs(network)
    network.edit_spec(old_text, new_text)
    with pytest.raises(LoadToolError, match=expected_error):
        network.run_on_station(*UPDATE, *options)
    assert read_board_configs(network) == configs
    report = network.run_on_station("status")
    assert "unavailable" not in report and "drained" not in report
    network.edit_spec(new_text, old_text)


def interrupt_update(network, options, board):
    """Kills the command once `board` has new files."""
    # The digest covers all files of the node, including api-key, and changes atomically with them.
    [digest_file] = board.directory.glob("*/.digest")
    former_digest = digest_file.read_text()
    command = [get_binary_path(), *UPDATE, *options, "--directory", network.directory / STATION]
    with subprocess.Popen(command) as process:
        try:
            wait_until(
                lambda: process.poll() is not None or digest_file.read_text() != former_digest,
                f"{board.serial} has new files",
            )
        finally:
            process.kill()
    assert process.returncode == -signal.SIGKILL
    assert (network.directory / STATION / "unfinished-update").exists()


def test_interrupted_change_of_the_key_and_of_the_addresses_continues(network):
    coordinators, _ = network.set_up_redundant_station()
    request_id = network.check_answer()
    former_client = network.connect_client(2)
    interrupt_update(network, ["--new-api-key"], coordinators[0])
    network.run_on_station(*UPDATE, "--new-api-key", "--timeout-seconds", 60)
    with pytest.raises(HttpStatusError, match="HTTP 401"):
        former_client.fetch_json("/v1/status")

    network.edit_spec("192.168.1.1", "192.168.1.21")
    interrupt_update(network, ["--all-at-once"], coordinators[0])
    network.run_on_station(*UPDATE, "--all-at-once", "--timeout-seconds", 60)
    network.coordinator_hosts = [f"192.168.1.21{index}" for index in range(3)]
    for client in map(network.connect_client, range(3)):
        assert client.fetch_json(f"/v1/requests/{request_id}")["id"] == request_id
        network.check_answer(client)


@pytest.mark.parametrize("options", [[], ["--all-at-once"]])
def test_interrupted_update_that_breaks_nodes_is_rolled_back(network, options):
    _, devices = network.set_up_redundant_station()
    configs = read_board_configs(network)
    network.edit_spec(DEVICE_OPTIONS, f"{DEVICE_OPTIONS}memory_bytes = 900000000000000\n")
    interrupt_update(network, options, devices[0])
    with pytest.raises(LoadToolError, match=r"was rolled back.*device exited"):
        network.run_on_station(*UPDATE, *options, "--timeout-seconds", 60)
    assert read_board_configs(network) == configs
    network.check_answer()


def test_invalid_change_reaches_no_board(network):
    _, devices = network.set_up_redundant_station()
    for old_text, new_text, expected_error in (
        ("data_shard_count = 2", "data_shard_count = 3", "n, k or f needs --all-at-once"),
        ("192.168.1.11", "192.168.1.21", "host or ports needs --all-at-once"),
        ("192.168.1.11", devices[0].address, "which another board has now"),
        *(
            (COORDINATOR_OPTIONS, f"{COORDINATOR_OPTIONS}{line}\n", expected_error)
            for line, expected_error in (
                ("""request_defaults = '{"temprature": 0.2}'""", "request_defaults.*temprature"),
                ("memory_bytes = 900000000000000", "physical memory"),
                ("device_memory_bytes = 1000000", "memory"),
            )
        ),
    ):
        check_failed_update(
            network, old_text, new_text, (), f"no board was changed.*{expected_error}"
        )
    assert not any("exited" in board.read_log() for board in network.boards)


def test_rolling_update_that_breaks_a_node_is_rolled_back_under_load(network):
    network.set_up_redundant_station()
    clients = [network.connect_client(index) for index in range(3)]
    broken_options = f"{DEVICE_OPTIONS}memory_bytes = 900000000000000\n"
    with run_checked_load(clients, [network.model], reconnects=True, client_count=2):
        check_failed_update(
            network, DEVICE_OPTIONS, broken_options, (), "was rolled back.*device exited"
        )


def test_update_that_stops_all_coordinators_is_rolled_back_with_its_key(network):
    network.set_up_redundant_station()
    client = network.connect_client()
    broken_options = f"{COORDINATOR_OPTIONS}etcd_executable = 'absent'\n"
    for options in (("--new-api-key",), ("--new-api-key", "--all-at-once")):
        check_failed_update(
            network, COORDINATOR_OPTIONS, broken_options, options, "was rolled back.*exited"
        )
        network.check_answer(client)
    network.check_answer()


def test_key_changes_although_a_device_is_down(network):
    _, devices = network.set_up_redundant_station()
    devices[4].break_down()
    network.wait_for_states({"device-4": "unavailable"})
    former_clients = [network.connect_client(index) for index in range(3)]
    assert "device 4, which this change does not" in network.run_on_station(
        *UPDATE, "--new-api-key"
    )
    for index, former_client in enumerate(former_clients):
        network.check_answer(network.connect_client(index))
        with pytest.raises(HttpStatusError, match="HTTP 401"):
            former_client.fetch_json("/v1/status")

    network.edit_spec(DEVICE_OPTIONS, f"{DEVICE_OPTIONS}thread_count = 2\n")
    with pytest.raises(LoadToolError, match="no board with the join file runs device 4"):
        network.run_on_station(*UPDATE, "--all-at-once")
    devices[4].set_link("up")
    devices[4].switch_on()
    assert "Boards updated: 1." in network.run_on_station(*UPDATE)
    network.wait_for_states()


def test_addresses_change_and_a_taken_one_is_rolled_back(network):
    coordinators, _ = network.set_up_redundant_station()
    request_id = network.check_answer()
    printer = network.add_board("printer", "192.168.1.211")
    check_failed_update(
        network, "192.168.1.1", "192.168.1.21", ["--all-at-once"], "rolled back.*another machine"
    )
    printer.set_link("down")
    network.edit_spec("192.168.1.1", "192.168.1.21")
    assert "Boards updated: 8." in network.run_on_station(*UPDATE, "--all-at-once")
    network.coordinator_hosts = [f"192.168.1.21{index}" for index in range(3)]
    for index, board in enumerate(coordinators):
        assert board.list_addresses() == {board.address, network.coordinator_hosts[index]}
        client = network.connect_client(index)
        assert client.fetch_json(f"/v1/requests/{request_id}")["id"] == request_id
        network.check_answer(client)
    assert not (network.directory / STATION / "unfinished-update").exists()


def test_station_follows_its_boards_into_another_subnet(network):
    network.set_up_redundant_station()
    request_id = network.check_answer()
    script = "address flush dev switch\naddress add 10.9.0.2/24 dev switch\n"
    run_command("ip", "-batch", "-", input_text=script)
    for board in network.boards:
        board.change_address(board.address.replace("192.168.1.", "10.9.0."))
    network.edit_spec("192.168.1.", "10.9.0.")
    network.run_on_station(*UPDATE, "--all-at-once")
    network.coordinator_hosts = [
        host.replace("192.168.1.", "10.9.0.") for host in COORDINATOR_HOSTS
    ]
    network.wait_for_states()
    assert network.connect_client(1).fetch_json(f"/v1/requests/{request_id}")["id"] == request_id
    network.check_answer()
