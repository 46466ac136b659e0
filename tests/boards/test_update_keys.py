"""No coordinator gets a replaced key from a backup, and no replaced board gets a new key."""

import contextlib
import shutil

import pytest
from board_network import COORDINATOR_HOSTS, STATION, requires_root
from test_manual_hosts import ONE_DEVICE, RELATIVE_DATA, install_node
from test_outdated_directory import check_key_is_refused, read_api_key, set_up_station
from test_replaced_coordinator import cut_power
from test_update_members import KEY_CHANGE

from load_tool.errors import LoadToolError
from load_tool.processes import wait_until
from load_tool.station import run_command

pytestmark = requires_root

MISSED_COORDINATOR = "no board with the join file runs coordinator 1"
API_FILTER = """table ip operator {
chain output { type filter hook output priority 0; tcp flags == syn reject with tcp reset; }
}
"""


def test_backup_over_an_update_record_is_refused(network):
    boards = set_up_station(network, 2)
    station = network.directory / STATION
    unrecorded_backup = shutil.copytree(station, network.directory / "unrecorded")
    network.run_on_station(*KEY_CHANGE)
    recorded_backup = shutil.copytree(station, network.directory / "recorded")
    former_key = read_api_key(network, STATION)
    cut_power(boards[1])
    network.wait_for_states({"coordinator-1": "unavailable"})
    with pytest.raises(LoadToolError, match=MISSED_COORDINATOR):
        network.run_on_station(*KEY_CHANGE)

    # A complete rollback makes the former key the record's latest again.
    key = read_api_key(network, STATION)
    invalid_option = "memory_bytes = 900000000000000\n"
    network.edit_spec("[device_options]\n", f"[device_options]\n{invalid_option}")
    with pytest.raises(LoadToolError, match="was rolled back"):
        network.run_on_station(*KEY_CHANGE)
    network.edit_spec(invalid_option, "")
    with pytest.raises(LoadToolError, match=MISSED_COORDINATOR):
        network.run_on_station("station", "update")
    assert read_api_key(network, STATION) == key

    replacement = ("replace", "--coordinator", 1)
    for backup, message in (
        (unrecorded_backup, "a coordinator refuses the key"),
        (recorded_backup, "the record of an update has a later key"),
    ):
        shutil.copytree(backup, station, dirs_exist_ok=True)
        for command in (replacement, ("station", "update", "--all-at-once")):
            with pytest.raises(LoadToolError, match=message):
                network.run_on_station(*command)
    with pytest.raises(LoadToolError, match="store runs, so omit --new-api-key"):
        network.run_on_station(*replacement, "--new-api-key")
    assert read_api_key(network, STATION) == former_key

    with pytest.raises(LoadToolError, match=MISSED_COORDINATOR):
        network.run_on_station(*KEY_CHANGE)
    network.check_answer()
    check_key_is_refused(network, former_key, COORDINATOR_HOSTS[0])


def test_board_that_a_manual_host_has_replaced_gets_no_new_key(network):
    network.create_station(*ONE_DEVICE, *RELATIVE_DATA, coordinator_count=2)
    replaced = [network.add_board(serial).switch_on() for serial in "abc"][1]
    network.run_on_station("station", "setup", "--yes", "--coordinator-boards", "a,b")
    network.wait_for_states()
    cut_power(replaced)
    network.run_on_station("replace", "--coordinator", 1)
    host = network.add_board("manual", COORDINATOR_HOSTS[1])
    install_node(network, host, "coordinator", 1)
    wait_until(lambda: network.fetch_boards()["nodes"][1]["generation"] == 1, "generation 1 runs")
    cut_power(host)
    network.wait_for_states({"coordinator-1": "unavailable"})
    key_file = replaced.directory / "coordinator/api-key"
    former_key = key_file.read_text()
    replaced.switch_on().wait_for_log("replaced as coordinator-1")
    with pytest.raises(LoadToolError, match=MISSED_COORDINATOR):
        network.run_on_station(*KEY_CHANGE)
    assert key_file.read_text() == former_key
    network.check_answer()


@pytest.mark.parametrize(
    ("is_station_reachable", "coordinator_id"),
    [
        (True, 1),
        (True, 0),
        pytest.param(
            False,
            1,
            marks=pytest.mark.xfail(
                reason="nothing shows the backup's age", raises=AssertionError, strict=True
            ),
        ),
    ],
)
def test_enroll_writes_no_replaced_key(network, is_station_reachable, coordinator_id):
    boards = set_up_station(network, 2)
    shutil.copytree(network.directory / "cooperative", network.directory / "backup")
    former_key = read_api_key(network, STATION)
    network.run_on_station(*KEY_CHANGE)
    network.run_on_station("enroll")
    if not is_station_reachable:
        for board in boards:
            board.switch_off()
    backup = network.directory / "backup/stations/north"
    network.run_codedlm("enroll", "--directory", backup, "--device", 0)
    key_file = backup / f"coordinator-{coordinator_id}/api-key"
    key_file.unlink()
    with contextlib.suppress(LoadToolError):
        network.run_codedlm("enroll", "--directory", backup)
    assert not key_file.exists() or key_file.read_text().strip() != former_key


def test_backup_without_coordinator_files_can_replace_the_key(network):
    set_up_station(network, 2)
    station = network.directory / STATION
    backup = shutil.copytree(station, network.directory / "backup")
    former_key = read_api_key(network, STATION)
    network.run_on_station(*KEY_CHANGE)
    shutil.rmtree(station)
    shutil.copytree(backup, station)
    shutil.rmtree(station / "coordinator-0")
    with pytest.raises(LoadToolError, match="disconnected from the station's network"):
        network.run_on_station("enroll")
    run_command("nft", "-f", "-", input_text=API_FILTER)
    network.run_on_station("enroll")
    run_command("nft", "delete table ip operator")
    network.run_on_station("station", "update", "--new-api-key", "--all-at-once")
    check_key_is_refused(network, former_key, COORDINATOR_HOSTS[0])


def test_enroll_checks_the_key_without_the_ca_file_of_coordinator_0(network):
    set_up_station(network, 1)
    shutil.copytree(network.directory / "cooperative", network.directory / "backup")
    network.run_on_station(*KEY_CHANGE)
    backup = network.directory / "backup/stations/north"
    (backup / "coordinator-0/coordinator-ca.pem").unlink()
    with pytest.raises(LoadToolError, match="a coordinator refuses the key"):
        network.run_codedlm("enroll", "--directory", backup)


def test_enroll_restores_coordinator_0_beside_one_that_missed_a_key_change(network):
    boards = set_up_station(network, 2)
    cut_power(boards[1])
    network.wait_for_states({"coordinator-1": "unavailable"})
    with pytest.raises(LoadToolError, match=MISSED_COORDINATOR):
        network.run_on_station(*KEY_CHANGE)
    boards[1].switch_on()
    network.wait_for_states()
    template_directory = network.directory / STATION / "coordinator-0"
    present_key = (template_directory / "api-key").read_text()
    shutil.rmtree(template_directory)
    network.run_on_station("enroll")
    assert (template_directory / "api-key").read_text() == present_key


@pytest.mark.xfail(reason="an edited key looks the same", raises=AssertionError, strict=True)
def test_restored_authority_distributes_no_replaced_key(network):
    set_up_station(network, 1)
    station = network.directory / STATION
    backup = shutil.copytree(station / "authority", network.directory / "backup")
    former_key = read_api_key(network, STATION)
    network.run_on_station(*KEY_CHANGE)
    shutil.copytree(backup, station / "authority", dirs_exist_ok=True)
    with contextlib.suppress(LoadToolError):
        network.run_on_station("station", "update", "--all-at-once")
    assert (station / "coordinator-0/api-key").read_text().strip() != former_key
