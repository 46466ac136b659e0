"""`station update` records each key and each missed board, and never restores a replaced key."""

import shutil
import subprocess

import pytest
from board_network import STATION, requires_root
from test_removed_coordinator import BOARD_REPORT_FILTER
from test_update import COORDINATOR_OPTIONS, interrupt_update

from load_tool.api_client import HttpStatusError
from load_tool.errors import LoadToolError
from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command

pytestmark = requires_root

UPDATE = ("station", "update")
DEVICE_OPTIONS = "[device_options]\n"
# The operator's computer is the bridge's own interface, so the boards still reach each other.
OPERATOR_LINK_LOSS = """table bridge operator {
chain input { type filter hook input priority 0; policy drop; }
chain output { type filter hook output priority 0; policy drop; }
}
"""


def set_up_two_boards(network):
    network.create_station("--devices", 1, "-k", 1, "-f", 0, coordinator_count=1)
    boards = [network.add_board(serial).switch_on() for serial in ("a", "b")]
    network.run_on_station("station", "setup", "--yes", "--coordinator-boards", "a")
    network.wait_for_states()
    return boards


def check_key_is_refused(client):
    with pytest.raises(HttpStatusError, match="HTTP 401"):
        client.fetch_json("/v1/status")


def test_coordinator_that_missed_a_key_change_gets_it_and_a_backup_does_not_undo_it(network):
    coordinators, _ = network.set_up_redundant_station()
    station, backup = network.directory / STATION, network.directory / "backup"
    shutil.copytree(station, backup)
    former_clients = [network.connect_client(index) for index in range(3)]
    coordinators[0].switch_off()
    network.wait_for_states({"coordinator-0": "unavailable"}, former_clients[1])
    for options in (("--new-api-key", "--all-at-once"), ()):
        with pytest.raises(LoadToolError, match="no board with the join file runs coordinator 0"):
            network.run_on_station(*UPDATE, *options)
    coordinators[0].switch_on()
    network.wait_for_states(client=former_clients[0])
    assert "board-0" in network.run_on_station("board", "list")
    chain_file = coordinators[0].directory / "coordinator/https-chain.pem"
    former_chain = chain_file.read_text()
    assert "Boards updated: 1." in network.run_on_station(*UPDATE)
    assert chain_file.read_text() != former_chain  # The installed one may have expired.
    assert not (station / "unfinished-update").exists()

    clients = [network.connect_client(index) for index in range(3)]
    shutil.rmtree(station)
    backup.rename(station)
    with pytest.raises(LoadToolError, match=r"no board was changed.*refuses the key.*HTTP 401"):
        network.run_on_station(*UPDATE, "--all-at-once")
    for client, former_client in zip(clients, former_clients, strict=True):
        network.check_answer(client)
        check_key_is_refused(former_client)


def test_update_fails_until_a_running_board_is_discovered(network):
    boards = set_up_two_boards(network)
    wait_until(lambda: network.fetch_boards()["nodes"][1]["serial"], "the store has the serial")
    network.edit_spec(DEVICE_OPTIONS, f"{DEVICE_OPTIONS}thread_count = 1\n")
    run_command("nft", "-f", "-", input_text=BOARD_REPORT_FILTER)
    run_command("nft", f"insert rule ip operator input ip saddr {boards[0].address} accept")
    for _ in range(2):
        with pytest.raises(LoadToolError, match="no board with the join file runs device 0"):
            network.run_on_station(*UPDATE, "--all-at-once")
    run_command("nft", "delete", "table", "ip", "operator")
    assert "Boards updated: 1." in network.run_on_station(*UPDATE, "--all-at-once")


def test_update_compares_station_toml_with_the_boards(network):
    set_up_two_boards(network)
    network.edit_spec("device_count = 1", "device_count = 2")
    network.run_on_station("enroll")
    with pytest.raises(LoadToolError, match=r"no board was changed.*n, k or f needs --all-at-once"):
        network.run_on_station(*UPDATE)
    network.edit_spec("192.168.1.10", "192.168.1.20")
    network.run_on_station("enroll")
    with pytest.raises(LoadToolError, match=r"no board was changed.*may be a replaced key"):
        network.run_on_station(*UPDATE, "--all-at-once")

    tables = "".join(f"\n[[coordinators]]\nhost = '192.168.1.{host}'\n" for host in (21, 22))
    with (network.directory / STATION / "station.toml").open("a") as spec_file:
        spec_file.write(tables)
    with pytest.raises(LoadToolError, match="voters would change from 1 to 3"):
        network.run_on_station("enroll")


def test_rollback_that_reaches_no_board_is_repeated_and_keeps_the_new_key(network):
    boards = set_up_two_boards(network)
    former_client = network.connect_client()
    station = network.directory / STATION
    digest_files = [next(board.directory.glob("*/.digest")) for board in boards]
    former_digests = [path.read_text() for path in digest_files]
    network.edit_spec(DEVICE_OPTIONS, f"{DEVICE_OPTIONS}memory_bytes = 900000000000000\n")
    edit_time = (station / "station.toml").stat().st_mtime_ns

    # The timeout exceeds the 15 s for which a board's last report counts.
    options = ("--new-api-key", "--all-at-once", "--timeout-seconds", "16", "--directory", station)
    with subprocess.Popen(
        [get_binary_path(), *UPDATE, *options], stderr=subprocess.PIPE
    ) as process:
        wait_until(
            lambda: (
                process.poll() is not None
                or not any(path.read_text() in former_digests for path in digest_files)
            ),
            "both boards have new files",
        )
        run_command("nft", "-f", "-", input_text=OPERATOR_LINK_LOSS)
        last_line = process.communicate()[1].decode().splitlines()[-1]
    run_command("nft", "delete", "table", "bridge", "operator")
    assert process.returncode == 1 and "rollback" in last_line
    assert "was rolled back" not in last_line

    new_key = (boards[0].directory / "coordinator/api-key").read_text()
    with pytest.raises(LoadToolError, match=r"was rolled back.*device exited"):
        network.run_on_station(*UPDATE)
    assert (station / "authority/api-key").read_text() == new_key
    network.check_answer()
    check_key_is_refused(former_client)
    # No step writes the file, so no interruption can lose the edit.
    assert (station / "station.toml").stat().st_mtime_ns == edit_time
    assert not (station / "unfinished-update").exists()


def test_record_from_before_a_later_update_is_not_rolled_back(network):
    coordinator, device = set_up_two_boards(network)
    update = (*UPDATE, "--all-at-once")
    record = network.directory / STATION / "unfinished-update"
    network.edit_spec(DEVICE_OPTIONS, f"{DEVICE_OPTIONS}thread_count = 1\n")
    interrupt_update(network, ["--all-at-once"], coordinator)
    record_copy = shutil.copytree(record, network.directory / "record-copy")
    network.wait_for_states()
    network.edit_spec(COORDINATOR_OPTIONS, f"{COORDINATOR_OPTIONS}notice = 'Later'\n")
    network.run_on_station(*update)
    record_copy.rename(record)

    device.switch_off()  # The recorded update then appears to be unfinished.
    network.edit_spec(COORDINATOR_OPTIONS, f"{COORDINATOR_OPTIONS}listen_address = '192.0.2.1'\n")
    with pytest.raises(LoadToolError) as error:
        network.run_on_station(*update)
    assert "Later" in (coordinator.directory / "coordinator/station.toml").read_text()
    error.match(r"no board was changed.*that record is outdated")


def test_repetition_after_an_unconfirmed_rollback_keeps_all_at_once(network):
    _, device = set_up_two_boards(network)
    record = network.directory / STATION / "unfinished-update"
    network.edit_spec(DEVICE_OPTIONS, f"{DEVICE_OPTIONS}memory_bytes = 900000000000000\n")
    interrupt_update(network, ["--all-at-once"], device)
    record_copy = shutil.copytree(record, network.directory / "record-copy")
    with pytest.raises(LoadToolError, match=r"was rolled back.*device exited"):
        network.run_on_station(*UPDATE)
    record_copy.rename(record)  # As if the rollback had lacked only a board's confirmation.
    network.wait_for_states()

    # A rolling update would not restart the only device.
    with pytest.raises(LoadToolError, match=r"was rolled back.*device exited"):
        network.run_on_station(*UPDATE, "--timeout-seconds", 60)


@pytest.mark.xfail(
    reason="a record of version 0.3.0 has no digests", raises=AssertionError, strict=True
)
def test_former_version_record_from_before_a_later_update_is_not_rolled_back(network):
    coordinator, device = set_up_two_boards(network)
    station, record = network.directory / STATION, network.directory / "record"
    shutil.copytree(station / "coordinator-0", record / "coordinator-0")
    shutil.copy(station / "station.toml", record)
    network.edit_spec(COORDINATOR_OPTIONS, f"{COORDINATOR_OPTIONS}notice = 'Later'\n")
    network.run_on_station(*UPDATE, "--all-at-once")
    record.rename(station / "unfinished-update")

    device.switch_off()  # The recorded update then appears to be unfinished.
    network.edit_spec(COORDINATOR_OPTIONS, f"{COORDINATOR_OPTIONS}listen_address = '192.0.2.1'\n")
    installed_file = coordinator.directory / "coordinator/station.toml"
    command = [get_binary_path(), *UPDATE, "--all-at-once", "--directory", station]
    with subprocess.Popen(command) as process:
        try:
            wait_until(
                lambda: process.poll() is not None or "Later" not in installed_file.read_text(),
                "the update ends or rolls back",
            )
        finally:
            process.kill()
    assert "Later" in installed_file.read_text()
