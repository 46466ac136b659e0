"""`station update` stops a coordinator that it removes, and keeps drains and moved stores."""

import shutil
import subprocess

import pytest
from board_network import COORDINATOR_HOSTS, STATION, requires_root
from test_outdated_directory import set_up_station
from test_update_record import set_up_two_boards

from load_tool.errors import LoadToolError
from load_tool.station import get_binary_path

pytestmark = requires_root


def test_removed_coordinator_stops_and_the_drain_of_the_operator_remains(network):
    network.run_codedlm("cooperative", "init", "--directory", "cooperative")
    hosts = ",".join(COORDINATOR_HOSTS[:2])
    layout = ("--devices", 1, "-k", 1, "-f", 0, "--allow-unsafe-layout")
    network.run_on_station("init", "--coordinator", hosts, *layout)
    for serial, address in zip("abc", (*COORDINATOR_HOSTS[:2], None), strict=True):
        network.add_board(serial, address).switch_on()
    network.run_on_station("station", "setup", "--yes")
    network.run_on_station("model", "install", "model")
    former_client = network.connect_client(1)
    network.wait_for_states()

    spec_file = network.directory / STATION / "station.toml"
    spec_file.write_text(spec_file.read_text().rpartition("[[coordinators]]")[0])
    network.run_on_station("drain", "--station")
    network.run_on_station("station", "update", "--new-api-key", "--all-at-once")
    with pytest.raises(ConnectionRefusedError):
        former_client.fetch_json("/v1/status")
    assert network.connect_client().fetch_json("/v1/maintenance")["is_station_drained"]
    network.run_on_station("resume")
    network.check_answer()


def test_interrupted_move_of_the_store_is_not_undone_all_at_once(network):
    network.create_station("--devices", 1, "-k", 1, "-f", 0)
    coordinators = [network.add_board(serial).switch_on() for serial in "abcd"][:3]
    network.run_on_station("station", "setup", "--yes", "--coordinator-boards", "a,b,c")
    network.wait_for_states()
    station = network.directory / STATION
    former_text = (station / "station.toml").read_text()
    network.edit_spec("/var/lib/codedlm/coordinator", "/var/lib/codedlm/moved")
    # The update never gets past the coordinators, because the station cannot spare its device.
    network.edit_spec("[device_options]\n", "[device_options]\nmemory_bytes = 1000000000\n")
    command = [get_binary_path(), "station", "update", "--directory", station]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        any(line.startswith("Restarted the board of coordinator 2") for line in process.stderr)
        process.kill()
    assert all((board.directory / "data/moved/store").exists() for board in coordinators)
    network.wait_for_states()
    request_id = network.check_answer()

    (station / "station.toml").write_text(former_text)
    with pytest.raises(LoadToolError, match=r"no board was changed.*outdated stores"):
        network.run_on_station("station", "update", "--all-at-once", "--timeout-seconds", 30)
    # As a failed rollback does, this removes the moved directory from the enrolled files.
    network.run_on_station("enroll")
    with pytest.raises(LoadToolError, match=r"no board was changed.*outdated stores"):
        network.run_on_station("station", "update", "--all-at-once", "--timeout-seconds", 30)
    assert network.connect_client().fetch_json(f"/v1/requests/{request_id}")["id"] == request_id


def test_backup_with_a_replaced_key_does_not_restore_the_former_data_directory(network):
    coordinators = set_up_station(network, 3)
    station = network.directory / STATION
    backup = shutil.copytree(station, network.directory / "backup")
    network.edit_spec("codedlm/coordinator", "codedlm/moved")
    network.run_on_station("station", "update", "--new-api-key")
    request_id = network.check_answer()
    shutil.rmtree(station)
    backup.rename(station)
    update = ("station", "update", "--new-api-key", "--all-at-once", "--timeout-seconds", 60)
    with pytest.raises(LoadToolError, match=r"no board was changed.*/var/lib/codedlm/moved"):
        network.run_on_station(*update)

    network.edit_spec("codedlm/coordinator", "codedlm/moved")
    assert f"Boards updated: {len(coordinators)}." in network.run_on_station(*update)
    assert network.connect_client().fetch_json(f"/v1/requests/{request_id}")["id"] == request_id


def test_update_needs_the_station_toml_that_the_coordinators_have(network):
    coordinator, _ = set_up_two_boards(network)
    # GET /v1/boards/spec then fails, as it does up to version 0.3.0.
    (coordinator.directory / "coordinator/station.toml").unlink()
    network.edit_spec("/var/lib/codedlm/coordinator", "/var/lib/codedlm/moved")
    network.run_on_station("enroll")
    with pytest.raises(LoadToolError, match=r"no board was changed.*cannot be checked"):
        network.run_on_station("station", "update", "--all-at-once", "--timeout-seconds", 10)
    assert not (coordinator.directory / "data/moved").exists()
