"""`enroll` changes the station's directory and the registry before the boards have the change."""

import fcntl
import json
import shutil
import subprocess

import pytest
from board_network import COORDINATOR_HOSTS, STATION, requires_root
from test_outdated_directory import APPROVAL, set_up_station
from test_removed_coordinator import BOARD_REPORT_FILTER
from test_update_record import DEVICE_OPTIONS
from test_update_unverified_nodes import UPDATE

from load_tool.errors import LoadToolError
from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command

pytestmark = requires_root

NEW_HOST = "192.168.1.22"


def enroll_renamed_station(network):
    """Returns the station's new directory."""
    network.run_codedlm("cooperative", "remove", "north", "--yes", "--cooperative", "cooperative")
    renamed = (network.directory / STATION).rename(network.directory / "cooperative/stations/east")
    network.run_codedlm("enroll", "--directory", renamed)
    return renamed


def test_update_changes_an_enrolled_host(network):
    set_up_station(network, 2)
    network.edit_spec(COORDINATOR_HOSTS[1], NEW_HOST)
    network.run_on_station("enroll")
    network.run_on_station(*UPDATE)
    network.coordinator_hosts = [COORDINATOR_HOSTS[0], NEW_HOST]
    network.wait_for_states()
    network.check_answer(network.connect_client(1))


def test_approval_from_a_backup_keeps_the_registered_addresses(network):
    network.create_station("--devices", 1, "-k", 1, "-f", 0, coordinator_count=1)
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
    _, non_voter = set_up_station(network, 2)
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


def test_rename_concerns_a_stopped_coordinator(network):
    _, non_voter = set_up_station(network, 2)
    non_voter.switch_off()
    update = (*UPDATE, "--directory", enroll_renamed_station(network))
    for _ in range(2):
        with pytest.raises(LoadToolError, match="no board with the join file runs coordinator 1"):
            network.run_codedlm(*update)


def test_rename_concerns_an_undiscovered_coordinator(network):
    set_up_station(network, 1)
    update = (*UPDATE, "--directory", enroll_renamed_station(network))
    device = network.boards[-1]
    run_command("nft", "-f", "-", input_text=BOARD_REPORT_FILTER)
    run_command("nft", f"insert rule ip operator input ip saddr {device.address} accept")
    with pytest.raises(LoadToolError, match="no board with the join file runs coordinator 0"):
        network.run_codedlm(*update)
    run_command("nft", "delete", "table", "ip", "operator")
    assert "Boards updated: 1." in network.run_codedlm(*update)


def test_update_of_a_renamed_station_continues_once_its_coordinator_is_discovered(network):
    set_up_station(network, 1)
    station = enroll_renamed_station(network)
    update = (*UPDATE, "--directory", station)
    network.run_codedlm(*update)
    spec_file = station / "station.toml"
    edited_options = f"{DEVICE_OPTIONS}thread_count = 1\n"
    spec_file.write_text(spec_file.read_text().replace(DEVICE_OPTIONS, edited_options))
    device = network.boards[-1]
    run_command("nft", "-f", "-", input_text=BOARD_REPORT_FILTER)
    run_command("nft", f"insert rule ip operator input ip saddr {device.address} accept")
    with (network.directory / "cooperative/authority/signing-key.pem").open() as signing_key_file:
        fcntl.flock(signing_key_file, fcntl.LOCK_EX)  # Blocks the update once it has its record.
        with subprocess.Popen([get_binary_path(), *update]) as process:
            try:
                wait_until((station / "unfinished-update/station.toml").exists, "the check ends")
                run_command("nft", "insert rule ip operator input tcp dport 7400 drop")
                fcntl.flock(signing_key_file, fcntl.LOCK_UN)
                progress_file = station / "unfinished-update/progress.json"
                wait_until(
                    lambda: json.loads(progress_file.read_text())["changed_nodes"],
                    "the update waits for the device's board",
                )
            finally:
                process.kill()
    run_command("nft", "delete", "table", "ip", "operator")
    network.run_codedlm(*update)
    assert "thread_count = 1" in (device.directory / "device/device.toml").read_text()


def test_rename_needs_no_spec_from_the_coordinators(network):
    [coordinator] = set_up_station(network, 1)
    # GET /v1/boards/spec then fails, as on versions up to 0.3.0.
    (coordinator.directory / "coordinator/station.toml").unlink()
    network.run_codedlm(*UPDATE, "--directory", enroll_renamed_station(network))
    assert (coordinator.directory / "coordinator/station-name").read_text() == "east\n"


def test_update_undoes_the_enrolled_host_of_the_only_coordinator(network):
    set_up_station(network, 1)
    network.edit_spec(COORDINATOR_HOSTS[0], NEW_HOST)
    network.run_on_station("enroll")
    network.edit_spec(NEW_HOST, COORDINATOR_HOSTS[0])
    assert "Boards updated: 0." in network.run_on_station(*UPDATE)
    network.run_on_station("status")
    network.check_answer()


@pytest.mark.xfail(
    reason="only a coordinator has the former station.toml", raises=AssertionError, strict=True
)
def test_rollback_undoes_an_enrolled_edit_if_no_coordinator_answers(network):
    set_up_station(network, 1)
    network.edit_spec(COORDINATOR_HOSTS[0], NEW_HOST)
    network.edit_spec(DEVICE_OPTIONS, f"{DEVICE_OPTIONS}memory_bytes = 900000000000000\n")
    network.run_on_station("enroll")
    with pytest.raises(LoadToolError, match="device exited"):
        network.run_on_station(*UPDATE, "--new-api-key")
    config_file = network.boards[-1].directory / "device/device.toml"
    assert "900000000000000" not in config_file.read_text()
