"""A board that keeps a device beside a coordinator that station.toml no longer has."""

import subprocess

import pytest
from board_network import COORDINATOR_HOSTS, STATION, requires_root
from test_outdated_directory import set_up_station
from test_replaced_coordinator import cut_power

from load_tool.errors import LoadToolError
from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command

pytestmark = requires_root

# The operator's computer reaches the coordinators, but no board can report to it.
BOARD_REPORT_FILTER = """table ip operator {
chain input { type filter hook input priority 0; tcp dport 7400 reject with tcp reset; }
}
"""


def prepare_coordinator_removal(network, max_faulty_count):
    """Returns the boards of a running station whose station.toml has lost coordinator 3."""
    network.run_codedlm("cooperative", "init", "--directory", "cooperative")
    hosts = ",".join([*COORDINATOR_HOSTS, "192.168.1.13"])
    network.run_on_station(
        *("init", "--coordinator", hosts, "--boards", 5, "--devices", 5),
        *("-k", 2, "-f", max_faulty_count, "--allow-unsafe-layout"),
        *("--coordinator-option", f"model_directory={network.model}"),
    )
    boards = [network.add_board(serial).switch_on() for serial in "abcde"]
    network.run_on_station("station", "setup", "--yes", "--coordinator-boards", "a,b,c,d")
    network.wait_for_states()
    spec_file = network.directory / STATION / "station.toml"
    spec_file.write_text(spec_file.read_text().rpartition("[[coordinators]]")[0])
    network.edit_spec("shared_board_count = 4", "shared_board_count = 3")
    return boards


def test_device_beside_a_removed_coordinator_gets_updates(network):
    boards = prepare_coordinator_removal(network, 1)
    network.run_on_station("station", "update")

    network.edit_spec("[device_options]\n", "[device_options]\nthread_count = 1\n")
    assert "Boards updated: 5." in network.run_on_station("station", "update")
    for board in boards:
        assert "thread_count = 1" in (board.directory / "device/device.toml").read_text()
    network.wait_for_states()
    assert "192.168.1.13" not in boards[3].list_addresses()
    network.check_answer()


def test_removal_reports_the_boards_that_were_not_discovered(network):
    boards = prepare_coordinator_removal(network, 1)
    update = ("station", "update", "--timeout-seconds", 20)
    run_command("nft", "-f", "-", input_text=BOARD_REPORT_FILTER)
    with pytest.raises(LoadToolError, match=r"no board was changed: no board .* coordinator 0"):
        network.run_on_station(*update)
    assert not (network.directory / STATION / "unfinished-update").exists()
    run_command("nft", f"insert rule ip operator input ip saddr {boards[4].address} accept")
    # Without an updated coordinator, the removed one does not stop.
    with pytest.raises(LoadToolError, match="the update has not reached coordinator 0"):
        network.run_on_station(*update)


def test_removal_of_a_coordinator_is_rolled_back(network):
    boards = prepare_coordinator_removal(network, 0)
    options = ("--timeout-seconds", "30", "--directory", network.directory / STATION)
    command = [get_binary_path(), "station", "update", *options]
    lines = []
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        for line in process.stderr:
            if "Restarted the board of coordinator 2" in line and line not in lines:
                boards[4].switch_off()  # It is the last board, so device 3 gets its files first.
            if "is being rolled back" in line:
                boards[4].switch_on()
            lines.append(line)
    assert any("Restarted the board of device 3" in line for line in lines), lines
    assert "the update was rolled back" in lines[-1], lines
    network.wait_for_states()
    assert len(network.connect_client().fetch_json("/v1/status")["coordinators"]) == 4
    network.check_answer()


def test_removed_coordinator_stays_suspended_after_a_reboot_without_voters(network):
    voter, removed = set_up_station(network, 2)
    spec_file = network.directory / STATION / "station.toml"
    former_text = spec_file.read_text()
    spec_file.write_text(former_text.rpartition("[[coordinators]]")[0])
    network.run_on_station("station", "update", "--new-api-key", "--all-at-once")
    voter.switch_off()
    removed.switch_off()
    # The agent releases this address only if it suspends the coordinator.
    removed.run_program("ip", "address", "replace", f"{COORDINATOR_HOSTS[1]}/32", "dev", "eth0")
    removed.switch_on()
    wait_until(
        lambda: COORDINATOR_HOSTS[1] not in removed.list_addresses(), "coordinator 1 is suspended"
    )

    voter.switch_on()
    network.wait_for_states()
    spec_file.write_text(former_text)
    network.run_on_station("station", "update", "--all-at-once")
    network.wait_for_states()
    network.check_answer(network.connect_client(1))


def test_outdated_voter_does_not_end_the_suspension(network):
    boards = prepare_coordinator_removal(network, 0)
    outdated_voter, removed = boards[2:4]
    cut_power(outdated_voter)
    network.wait_for_states(dict.fromkeys(("coordinator-2", "device-2"), "unavailable"))
    with pytest.raises(LoadToolError, match="coordinator 2"):
        network.run_on_station("station", "update", "--all-at-once", "--new-api-key")
    marker_file = removed.directory / "unconfigured"
    wait_until(marker_file.exists, "coordinator 3 is suspended")
    # A reply of a current voter would write a deleted marker again.
    for host in COORDINATOR_HOSTS[:2]:
        removed.run_program("ip", "route", "add", "prohibit", host)
    log_length = len(removed.read_log())
    outdated_voter.switch_on()
    reply = f"{COORDINATOR_HOSTS[2]}: this board is in use as coordinator-3"
    wait_until(lambda: reply in removed.read_log()[log_length:], "the outdated voter replies")
    with pytest.raises(LoadToolError, match="timeout"):
        wait_until(lambda: not marker_file.exists(), "the marker is deleted", timeout_s=2)
    assert "192.168.1.13" not in removed.list_addresses()
