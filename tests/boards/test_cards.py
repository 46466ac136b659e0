"""A board keeps its data across a boot, and keeps serving with a full or read-only card."""

import shutil
import subprocess
from contextlib import suppress

import pytest
from board_network import APPROVAL, UPDATE, requires_root

from load_tool.errors import LoadToolError
from load_tool.processes import wait_until

pytestmark = requires_root


def list_block_files(board):
    """Omits files that are created but not written yet, which a node deletes at its next start."""
    paths = set()
    for path in board.directory.glob("data/*/disk-cache/" + "?" * 64):
        with suppress(FileNotFoundError):
            if path.stat().st_size > 0:
                paths.add(path)
    return paths


def test_boot_keeps_the_disk_cache_and_an_unwritable_card_stops_no_board_and_no_update(network):
    coordinators, devices = network.set_up_redundant_station()
    body = {"prompt": list(range(3, 203)), "max_tokens": 1}
    network.connect_client().fetch_json("/v1/completions", "POST", body)
    wait_until(
        lambda: all(map(list_block_files, devices)) and any(map(list_block_files, coordinators)),
        "the boards have saved blocks",
    )
    boards = [next(filter(list_block_files, coordinators)), devices[0]]
    for board in boards:
        board.switch_off()
        block_files = list_block_files(board)
        start_count = board.read_log().count("this board is in use")
        board.switch_on()
        wait_until(
            lambda b=board, n=start_count: b.read_log().count("this board is in use") > n,
            "the board has started",
        )
        assert block_files <= list_block_files(board)

    for index, card_state, error in (
        (1, "read-only", "Read-only file system"),
        (2, "full", "No space left on device"),
    ):
        devices[1].switch_off()
        network.wait_for_states({"device-1": "unavailable"})
        devices[1].switch_on(card_state)
        network.wait_for_states()
        network.add_option("device", f"thread_count = {index}")
        with pytest.raises(LoadToolError, match=f"device-1 keeps its previous files.*{error}"):
            network.run_on_station(*UPDATE, "--all-at-once")
        assert f"thread_count = {index}" in devices[4].read_config("device")
        network.wait_for_states()
        network.check_answer()
        network.edit_spec(f"thread_count = {index}\n", "")


def check_spare_is_refused(network, card_state, error):
    spare = network.add_board("spare").switch_on()
    network.wait_for_pending("spare")
    spare.switch_on(card_state)
    wait_until(lambda: network.fetch_boards()["pending"][0].get("error"), "the spare has an error")
    for command in ((*APPROVAL, 0), ("board", "spare", "spare", "--yes")):
        with pytest.raises(LoadToolError, match=f"board spare .*{error}.*replace its card"):
            network.run_on_station(*command)
    assert error in network.run_on_station("board", "list")
    return spare


def test_spare_with_a_full_card_is_refused_until_it_has_space(network):
    network.set_up_minimal_station(1)
    spare = check_spare_is_refused(network, "full", "free bytes")
    spare.switch_on()
    wait_until(lambda: not network.fetch_boards()["pending"][0]["error"], "the spare has no error")
    network.run_on_station("board", "approve", "spare", "--device", 0, "--yes")
    spare.wait_for_log("in use as device-0")


def test_ext4_error_is_detected_on_a_voter_and_on_a_spare(network):
    if not shutil.which("mkfs.ext4") or subprocess.run(["losetup", "--find"]).returncode != 0:
        pytest.skip("the card needs mkfs.ext4 and a loop device")
    board = network.set_up_minimal_station(3)[2]
    check_spare_is_refused(network, "ext4-error", "Read-only file system")
    board.switch_off()
    network.wait_for_states({"coordinator-2": "unavailable"})
    log_size = len(board.read_log())
    board.switch_on("ext4-error")
    # Without this state, the leader replaces the intact member by a copy that cannot be written.
    wait_until(lambda: "lacks space" in board.read_log()[log_size:], "the voter reports its card")
