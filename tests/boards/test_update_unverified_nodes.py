"""`station update` with an outdated record, or with nodes that it cannot discover."""

import contextlib
import fcntl
import shutil
import subprocess

import pytest
from board_network import COORDINATOR_HOSTS, STATION, requires_root
from test_manual_hosts import ONE_DEVICE, RELATIVE_DATA, RELATIVE_DEVICE_DATA, install_node
from test_outdated_directory import BACKUP, check_key_is_refused, read_api_key, set_up_station
from test_removed_coordinator import BOARD_REPORT_FILTER
from test_update import COORDINATOR_OPTIONS, DEVICE_OPTIONS, interrupt_update
from test_update_members import KEY_CHANGE
from test_update_record import set_up_two_boards

from load_tool.errors import LoadToolError
from load_tool.processes import wait_until
from load_tool.station import Station, get_binary_path, run_command

pytestmark = requires_root

UPDATE = ("station", "update", "--all-at-once")
# A board then cannot report to its own coordinator.
OWN_REPORT_FILTER = """table ip reports {
chain input { type filter hook input priority 0; iif lo tcp dport 7400 reject with tcp reset; }
}
"""
API_FILTER = """table ip api {
chain input { type filter hook input priority 0; tcp dport 8443 reject with tcp reset; }
}
"""


def block_reports(board):
    """The board then reaches the coordinators, but not the operator's computer."""
    run_command("nft", "-f", "-", input_text=BOARD_REPORT_FILTER)
    run_command("nft", f"insert rule ip operator input ip saddr != {board.address} accept")


def test_update_keeps_the_key_of_a_coordinator_that_missed_a_recovery(network):
    boards = set_up_station(network, 3)
    former_key = read_api_key(network, STATION)
    for board in boards:
        board.switch_off()
    network.run_on_station("replace", "--coordinator", 1, "--new-api-key")
    for board in boards[:2]:
        board.switch_on()
    wait_until(lambda: boards[1].read_log().count("serves the API") == 2, "coordinator 1 runs")
    with pytest.raises(LoadToolError, match="no board with the join file runs coordinator 2"):
        network.run_on_station(*UPDATE)
    boards[2].switch_on()
    network.wait_for_states()
    assert "Boards updated: 1." in network.run_on_station(*UPDATE)
    check_key_is_refused(network, former_key, COORDINATOR_HOSTS[2])
    assert not (network.directory / STATION / "unfinished-update").exists()


def test_record_in_a_backup_does_not_replace_the_comparison_with_the_boards(network):
    coordinator, _ = set_up_two_boards(network)
    station = network.directory / STATION
    network.edit_spec(COORDINATOR_OPTIONS, f"{COORDINATOR_OPTIONS}notice = 'First'\n")
    interrupt_update(network, ["--all-at-once"], coordinator)
    backup = shutil.copytree(station, network.directory / "backup")
    network.edit_spec("192.168.1.10", "192.168.1.20")
    network.run_on_station(*KEY_CHANGE)
    network.coordinator_hosts = ["192.168.1.20"]
    client = network.connect_client()

    shutil.rmtree(station)
    backup.rename(station)
    with pytest.raises(LoadToolError, match=r"no board was changed.*that record is outdated"):
        network.run_on_station(*UPDATE)
    network.check_answer(client)


def test_board_that_missed_a_key_change_does_not_validate_a_backup(network):
    voter, non_voter = set_up_station(network, 2)
    shutil.copytree(network.directory / "cooperative", network.directory / "backup")
    non_voter.switch_off()
    with pytest.raises(LoadToolError, match="no board with the join file runs coordinator 1"):
        network.run_on_station(*KEY_CHANGE)
    non_voter.switch_on()
    network.wait_for_states()
    voter.run_program("nft", API_FILTER)
    with pytest.raises(LoadToolError, match=r"no board was changed.*no answer from coordinator 0"):
        network.run_codedlm(*UPDATE, "--timeout-seconds", 10, "--directory", BACKUP)
    key_file = voter.directory / "coordinator/api-key"
    assert key_file.read_text().strip() == read_api_key(network, STATION)


def test_board_with_the_directorys_files_does_not_hide_a_moved_store(network):
    voter, _ = set_up_station(network, 2)
    voter.switch_off()
    # Coordinator 0 then reports the files of a later update from another copy of the directory.
    (voter.directory / "coordinator/.digest").write_text("0" * 64)
    spec_file = voter.directory / "coordinator/station.toml"
    spec_file.write_text(spec_file.read_text().replace("codedlm/coordinator", "codedlm/moved"))
    voter.switch_on()
    network.wait_for_states()
    with pytest.raises(LoadToolError, match="coordinator 0 has another data_directory"):
        network.run_on_station(*UPDATE)


def test_station_without_boards_gets_a_new_key(network):
    network.create_station(*ONE_DEVICE, *RELATIVE_DATA, *RELATIVE_DEVICE_DATA, coordinator_count=1)
    host = network.add_board("manual", COORDINATOR_HOSTS[0])
    install_node(network, host, "coordinator", 0)
    install_node(network, network.add_board("manual"), "device", 0)
    network.wait_for_states()
    former_key = read_api_key(network, STATION)
    with pytest.raises(LoadToolError, match=r"runs coordinator 0; install those directories"):
        network.run_on_station("station", "update", "--new-api-key")
    install_node(network, host, "coordinator", 0)
    network.wait_for_states()
    check_key_is_refused(network, former_key, COORDINATOR_HOSTS[0])
    network.run_on_station("station", "update")
    assert not (network.directory / STATION / "unfinished-update").exists()


def disable_store(network, coordinators):
    """The next change of the coordinators' files repairs the store."""
    for board in coordinators[1:]:
        board.switch_off()
        with (board.directory / "coordinator/coordinator.toml").open("r+") as config_file:
            text = config_file.read()
            config_file.seek(0)
            config_file.write(f"etcd_executable = 'absent'\n{text}")
        board.switch_on()
    wait_until(
        lambda: network.connect_client().fetch_json("/v1/status")["health"] == "paused",
        "the station is paused without its store",
    )


def test_update_skips_the_drain_if_the_store_is_lost_after_its_check(network):
    coordinators = set_up_station(network, 3)
    station = network.directory / STATION
    network.edit_spec(COORDINATOR_OPTIONS, f"{COORDINATOR_OPTIONS}notice = 'Changed'\n")
    command = [get_binary_path(), *UPDATE, "--timeout-seconds", "60", "--directory", station]
    with (network.directory / "cooperative/authority/signing-key.pem").open() as signing_key_file:
        # This lock of the registry blocks the update between its check and its drain.
        fcntl.flock(signing_key_file, fcntl.LOCK_EX)
        with subprocess.Popen(command) as process:
            try:
                wait_until((station / "unfinished-update/station.toml").exists, "the check ends")
                disable_store(network, coordinators)
            finally:
                fcntl.flock(signing_key_file, fcntl.LOCK_UN)
    assert process.returncode == 0
    network.wait_for_states()
    assert network.connect_client().fetch_json("/v1/status")["notice"] == "Changed"


def test_update_without_the_store_remembers_an_undiscovered_board(network):
    disable_store(network, set_up_station(network, 3))
    block_reports(network.boards[-1])
    network.edit_spec(DEVICE_OPTIONS, f"{DEVICE_OPTIONS}thread_count = 1\n")
    for _ in range(2):
        with pytest.raises(LoadToolError, match=r"are updated, but no board .* runs device 0"):
            network.run_on_station(*UPDATE)


@pytest.mark.parametrize("is_board_recorded", [True, False])
def test_undiscovered_coordinator_lacks_a_change_that_was_enrolled(network, is_board_recorded):
    network.create_station(*ONE_DEVICE, coordinator_count=1)
    coordinator, _ = [network.add_board(serial).switch_on() for serial in "ab"]
    if not is_board_recorded:
        coordinator.run_program("nft", OWN_REPORT_FILTER)
    network.run_on_station("station", "setup", "--yes", "--coordinator-boards", "a")
    network.wait_for_states()
    serials = ["a" if is_board_recorded else None, "b"]
    wait_until(
        lambda: [node["serial"] for node in network.fetch_boards()["nodes"]] == serials,
        f"the store has the serials {serials}",
    )
    network.edit_spec(COORDINATOR_OPTIONS, f"{COORDINATOR_OPTIONS}notice = 'Changed'\n")
    network.run_on_station("enroll")
    block_reports(coordinator)
    with pytest.raises(LoadToolError, match="no board with the join file runs coordinator 0"):
        network.run_on_station(*UPDATE)


def test_unrecorded_first_board_makes_no_manual_host_a_board(network):
    network.create_station(*ONE_DEVICE, *RELATIVE_DEVICE_DATA, coordinator_count=1)
    coordinator, _ = [network.add_board(serial).switch_on() for serial in "ab"]
    coordinator.run_program("nft", OWN_REPORT_FILTER)  # As a board that a new store never sees.
    network.run_on_station("station", "setup", "--yes", "--coordinator-boards", "a")
    network.wait_for_states()
    network.edit_spec("device_count = 1", "device_count = 2")
    network.run_on_station(*UPDATE)
    install_node(network, network.add_board("manual"), "device", 1)
    network.wait_for_states()
    network.edit_spec(DEVICE_OPTIONS, f"{DEVICE_OPTIONS}thread_count = 1\n")
    with pytest.raises(LoadToolError, match="no board with the join file runs device 1"):
        network.run_on_station(*UPDATE)
    assert not (network.directory / STATION / "unfinished-update").exists()


def add_coordinator_without_device_reports(network):
    network.create_station(*ONE_DEVICE, coordinator_count=1)
    coordinator, device = [network.add_board(serial).switch_on() for serial in "ab"]
    # The store then records no serial.
    coordinator.run_program("nft", OWN_REPORT_FILTER.replace("iif lo ", ""))
    network.run_on_station("station", "setup", "--yes", "--coordinator-boards", "a")
    network.wait_for_states()
    with (network.directory / STATION / "station.toml").open("a") as spec_file:
        spec_file.write(f"\n[[coordinators]]\nhost = '{COORDINATOR_HOSTS[1]}'\n")
    block_reports(device)
    with pytest.raises(LoadToolError, match="no board with the join file runs device 0"):
        network.run_on_station(*UPDATE)


def test_update_that_adds_a_coordinator_remembers_an_unrecorded_board(network):
    add_coordinator_without_device_reports(network)
    assert (network.directory / STATION / "unfinished-update").exists()


@pytest.mark.xfail(reason="first-boards.toml names no nodes", raises=AssertionError, strict=True)
def test_update_after_an_added_coordinator_remembers_an_unrecorded_board(network):
    add_coordinator_without_device_reports(network)
    with contextlib.suppress(LoadToolError):
        network.run_on_station(*UPDATE)
    assert (network.directory / STATION / "unfinished-update").exists()


def test_update_delivers_a_new_name(network):
    set_up_station(network, 1)
    cooperative = ("--cooperative", "cooperative")
    output = network.run_codedlm("key", "create", "Ana", *cooperative)
    key = next(word for word in output.split() if word.startswith("cdlm-"))
    ca_file = network.directory / "cooperative/root-ca.pem"
    client = Station([f"https://{COORDINATOR_HOSTS[0]}:8443"], key, ca_file).replicas[0]
    network.run_codedlm("cooperative", "remove", "north", "--yes", *cooperative)
    renamed = (network.directory / STATION).rename(network.directory / "cooperative/stations/east")
    for command in (("enroll",), UPDATE):
        network.run_codedlm(*command, "--directory", renamed)
    network.run_codedlm("cooperative", "sync", *cooperative)
    client.fetch_json("/v1/models")
