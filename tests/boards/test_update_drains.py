"""`station update` ends the coordinators' drains that it has started, and no others."""

import fcntl
import shutil
import subprocess

from board_network import STATION, requires_root
from test_outdated_directory import set_up_station
from test_removed_coordinator import BOARD_REPORT_FILTER
from test_update import COORDINATOR_OPTIONS

from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command

pytestmark = requires_root


def list_drained_ids(network):
    states = [network.connect_client(index).fetch_json("/v1/maintenance") for index in range(3)]
    return [index for index, state in enumerate(states) if state["is_coordinator_drained"]]


def interrupt_update_after_first_drain(network):
    """Returns the id of the drained coordinator. No board has received files."""
    station = network.directory / STATION
    command = [get_binary_path(), "station", "update", "--directory", station]
    with (network.directory / "cooperative/authority/signing-key.pem").open() as signing_key_file:
        # This lock of the registry blocks the update between its check and its drain.
        fcntl.flock(signing_key_file, fcntl.LOCK_EX)
        with subprocess.Popen(command) as process:
            try:
                wait_until((station / "unfinished-update/station.toml").exists, "the check ends")
                run_command("nft", "-f", "-", input_text=BOARD_REPORT_FILTER)
                fcntl.flock(signing_key_file, fcntl.LOCK_UN)
                [drained_id] = wait_until(lambda: list_drained_ids(network), "a drain starts")
            finally:
                process.kill()
    run_command("nft", "delete", "table", "ip", "operator")
    return drained_id


def test_update_ends_the_drain_of_its_interrupted_run_but_not_the_operators(network):
    set_up_station(network, 3)
    network.edit_spec(COORDINATOR_OPTIONS, f"{COORDINATOR_OPTIONS}notice = 'Changed'\n")
    other_id = (interrupt_update_after_first_drain(network) + 1) % 3
    network.connect_client(other_id).fetch_json("/v1/maintenance/drains/coordinator", "POST")
    network.edit_spec("notice = 'Changed'\n", "")
    assert "Boards updated: 0." in network.run_on_station("station", "update")
    assert list_drained_ids(network) == [other_id]

    assert "Boards updated: 0." in network.run_on_station("station", "update", "--all-at-once")
    assert list_drained_ids(network) == [other_id]
    network.check_answer(network.connect_client((other_id + 1) % 3))


def test_resumed_update_keeps_the_operators_drain_of_a_restarted_coordinator(network):
    set_up_station(network, 3)
    record = network.directory / STATION / "unfinished-update"
    network.edit_spec(COORDINATOR_OPTIONS, f"{COORDINATOR_OPTIONS}notice = 'Changed'\n")
    drained_id = interrupt_update_after_first_drain(network)
    record_copy = shutil.copytree(record, network.directory / "record-copy")
    network.run_on_station("station", "update", "--all-at-once")
    record_copy.rename(record)  # As if the interruption had preceded the board's confirmation.
    network.connect_client(drained_id).fetch_json("/v1/maintenance/drains/coordinator", "POST")
    assert "Boards updated: 0." in network.run_on_station("station", "update")
    assert list_drained_ids(network) == [drained_id]
