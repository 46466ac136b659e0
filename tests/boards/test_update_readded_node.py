"""`station update` adds a node again that an earlier run has removed."""

import contextlib
import shutil
import subprocess

import pytest
from board_network import COORDINATOR_HOSTS, STATION, requires_root
from test_outdated_directory import check_key_is_refused, read_api_key
from test_replaced_coordinator import cut_power
from test_update_members import KEY_CHANGE

from load_tool.errors import LoadToolError
from load_tool.processes import wait_until
from load_tool.station import get_binary_path

pytestmark = requires_root

UPDATE = ("station", "update")
HOSTS = [*COORDINATOR_HOSTS, "192.168.1.13"]
SEPARATE_BOARDS = ("--devices", 1, "-k", 1, "-f", 0, "--allow-unsafe-layout")
SHARED_BOARDS = ("--devices", 5, "--boards", 5, "-k", 2, "-f", 1)


def prepare_removal(network, layout):
    """Returns the board of coordinator 3, and the station.toml from before its removal."""
    network.coordinator_hosts = HOSTS
    network.run_codedlm("cooperative", "init", "--directory", "cooperative")
    network.run_on_station(
        *("init", "--coordinator", ",".join(HOSTS), *layout),
        *("--coordinator-option", f"model_directory={network.model}"),
    )
    boards = [network.add_board(serial).switch_on() for serial in "abcde"]
    network.run_on_station("station", "setup", "--yes", "--coordinator-boards", "a,b,c,d")
    network.wait_for_states()
    former_text = (network.directory / STATION / "station.toml").read_text()
    text = former_text.rpartition("[[coordinators]]")[0]
    write_spec(network, text.replace("shared_board_count = 4", "shared_board_count = 3"))
    return boards[3], former_text


def write_spec(network, text):
    (network.directory / STATION / "station.toml").write_text(text)


def interrupt_update(network, progress_line):
    command = [get_binary_path(), *UPDATE, "--directory", network.directory / STATION]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        has_printed_line = any(line.startswith(progress_line) for line in process.stderr)
        process.kill()
    assert has_printed_line


def test_running_board_gets_the_present_key_before_its_coordinator_returns(network):
    board, former_text = prepare_removal(network, SHARED_BOARDS)
    former_key = read_api_key(network, STATION)
    network.run_on_station(*KEY_CHANGE)
    write_spec(network, former_text)
    # One voter now has coordinator 3, which therefore is still suspended.
    interrupt_update(network, "Restarted the board of coordinator 0")
    key_file = board.directory / "coordinator/api-key"
    assert key_file.read_text().strip() == read_api_key(network, STATION)

    network.run_on_station(*UPDATE)
    network.wait_for_states()
    check_key_is_refused(network, former_key, HOSTS[3])
    assert not (network.directory / STATION / "unfinished-update").exists()


@pytest.mark.parametrize("has_record", [True, False])
def test_update_fails_until_the_former_board_has_the_present_key(network, has_record):
    board, former_text = prepare_removal(network, SEPARATE_BOARDS)
    wait_until(lambda: network.fetch_boards()["nodes"][3]["serial"], "the store has the serial")
    former_key = read_api_key(network, STATION)
    network.run_on_station(*KEY_CHANGE)
    if not has_record:  # As after a removal by version 0.3.0.
        shutil.rmtree(network.directory / STATION / "unfinished-update", ignore_errors=True)
    cut_power(board)
    write_spec(network, former_text)
    with pytest.raises(LoadToolError, match="no board with the join file runs coordinator 3"):
        network.run_on_station(*UPDATE, "--all-at-once")
    board.switch_on()
    network.wait_for_states()
    assert "Boards updated" in network.run_on_station(*(UPDATE if has_record else KEY_CHANGE))
    check_key_is_refused(network, former_key, HOSTS[3])


@pytest.mark.xfail(
    reason="a coordinator accepts the key of its own files",
    raises=pytest.fail.Exception,
    strict=True,
)
def test_former_board_refuses_the_replaced_key_before_an_update_reaches_it(network):
    board, former_text = prepare_removal(network, SEPARATE_BOARDS)
    former_key = read_api_key(network, STATION)
    board.switch_off()
    network.wait_for_states({"coordinator-3": "unavailable"})
    network.run_on_station(*KEY_CHANGE)
    write_spec(network, former_text)
    with contextlib.suppress(LoadToolError):
        network.run_on_station(*UPDATE, "--all-at-once")
    board.switch_on()
    network.wait_for_states()
    check_key_is_refused(network, former_key, HOSTS[3])


def test_interrupted_removal_of_a_coordinator_is_undone(network):
    _, former_text = prepare_removal(network, SHARED_BOARDS)
    interrupt_update(network, "Restarted the board of device 3")
    write_spec(network, former_text)
    network.run_on_station(*UPDATE)
    network.wait_for_states()
    network.check_answer(network.connect_client(3))
    assert not (network.directory / STATION / "unfinished-update").exists()


def test_interrupted_removal_is_undone_without_the_former_board(network):
    board, former_text = prepare_removal(network, SEPARATE_BOARDS)
    board.switch_off()
    network.wait_for_states({"coordinator-3": "unavailable"})
    config_files = [
        path
        for path in network.directory.glob("board-*/*/*.toml")
        if board.directory not in path.parents
    ]
    command = [get_binary_path(), *UPDATE, "--all-at-once", "--directory", STATION]
    with subprocess.Popen(command, cwd=network.directory) as process:
        wait_until(
            lambda: (
                process.poll() is not None
                or not any(HOSTS[3] in path.read_text() for path in config_files)
            ),
            "all other boards have the removal",
        )
        process.kill()
    assert (network.directory / STATION / "unfinished-update/station.toml").exists()
    network.wait_for_states()
    write_spec(network, former_text)
    with pytest.raises(LoadToolError, match=r"are updated, but no board .* runs coordinator 3"):
        network.run_on_station(*UPDATE, "--all-at-once")
    board.switch_on()
    network.wait_for_states()
