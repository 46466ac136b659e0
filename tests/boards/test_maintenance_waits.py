"""Maintenance beside long answers, old cards, wrong clocks and nodes that cannot take part."""

import re
import shutil
import subprocess

import pytest
from board_network import (
    APPROVAL,
    COORDINATOR_HOSTS,
    ONE_DEVICE,
    STATION,
    UPDATE,
    requires_root,
)

from clock_offset import make_clock_launcher
from load_tool.errors import LoadToolError
from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command

pytestmark = requires_root


class KnownIssueError(Exception):
    """Tells the expected failure of a test from a failure of its set-up."""


def mark_known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=KnownIssueError, reason=reason)


def install_model(network, model, stalled_text):
    try:
        network.run_on_station("model", "install", model, "--timeout-seconds", 8)
    except LoadToolError as error:
        if re.search(f"no progress for 8 s: .*{stalled_text}", str(error)):
            raise KnownIssueError from error
        raise


def test_recovery_with_a_lagging_clock_issues_a_higher_generation(network):
    _, board, other_board = network.set_up_minimal_station(3)
    other_board.switch_off()
    generations = []
    for days in (0, -2):
        board.cut_power()
        board = network.add_board("spare").switch_on()
        wait_until(
            lambda: (
                network.connect_client().fetch_json("/v1/status")["coordinators"][1]["state"]
                == "unavailable"
            ),
            "coordinator 1 is unavailable",
        )
        board.wait_for_log("is blank")
        command = (get_binary_path(), *APPROVAL, 1)
        output = run_command(
            *make_clock_launcher(days=days), *command, "--directory", network.directory / STATION
        )
        generations.append(int(re.search(r"generation (\d+)", output)[1]))
    assert generations[1] > generations[0]


def test_update_repairs_a_card_from_before_a_change_of_its_address(network):
    board = network.set_up_minimal_station(3)[1]
    files = shutil.copytree(board.directory / "coordinator", network.directory / "former-files")
    network.edit_spec(COORDINATOR_HOSTS[1], "192.168.1.21")
    network.run_on_station(*UPDATE, "--all-at-once")
    board.cut_power()
    shutil.rmtree(board.directory / "coordinator")
    files.rename(board.directory / "coordinator")
    (board.directory / "trial").unlink(missing_ok=True)
    board.switch_on()
    wait_until(
        lambda: (
            network.connect_client().fetch_json("/v1/spec").get("nodes", [{}] * 2)[1].get("config")
            == "outdated"
        ),
        "the board reports its former files",
    )
    network.run_on_station(*UPDATE, "--timeout-seconds", 60)
    assert "192.168.1.21" in board.list_addresses()


def test_former_reencoding_does_not_override_a_later_change_of_k(network):
    options = ("--coordinator-option", "board_failure_timeout_seconds=5")
    network.create_station("--devices", 2, "-k", 2, "-f", 0, *options, coordinator_count=1)
    *_, device = (network.add_board(serial).switch_on() for serial in "abc")
    network.run_on_station("station", "setup", "--yes", "--coordinator-boards", "a")
    network.wait_for_states()

    def fetch_data_shard_count():
        return network.connect_client().fetch_json("/v1/status")["code"]["k"]

    device.switch_off()
    wait_until(lambda: fetch_data_shard_count() == 1, "the station has re-encoded")
    device.switch_on()
    network.edit_spec("board_failure_timeout_seconds = 5", "board_failure_timeout_seconds = 600")
    for old_count, count in ((2, 1), (1, 2)):
        network.edit_spec(f"data_shard_count = {old_count}", f"data_shard_count = {count}")
        network.run_on_station(*UPDATE, "--all-at-once")
    assert fetch_data_shard_count() == 2


@mark_known_issue("a drain counts requests, not tokens, as its progress")
def test_answer_that_outlasts_the_timeout_causes_no_rollback(network):
    network.set_up_minimal_station(1)
    body = {"prompt": "Maize", "max_tokens": 8000, "ignore_eos": True, "stream": True}
    network.add_option("coordinator", "notice = 'Frost'")
    command = [get_binary_path(), *UPDATE, "--all-at-once", "--timeout-seconds", "1"]
    with network.connect_client().send_request("POST", "/v1/completions", body) as response:
        while b"choices" not in response.readline():
            pass
        with subprocess.Popen([*command, "--directory", network.directory / STATION]) as update:
            try:
                reason = wait_until(lambda: network.fetch_spec()["rollback_reason"], "a rollback")
            finally:
                update.kill()
    if "requests run" in reason:
        raise KnownIssueError(reason)


@mark_known_issue("the switch to the next model waits for the held request")
def test_model_change_can_be_undone_in_a_drained_station(network, other_model):
    network.set_up_minimal_station(1)
    network.run_on_station("model", "install", "model")
    network.run_on_station("drain", "--station")
    body = {"prompt": "Maize", "max_tokens": 16, "stream": True}
    with network.connect_client().send_request("POST", "/v1/completions", body) as response:
        assert response.status == 200
    network.run_on_station("model", "install", other_model)
    install_model(network, "model", "has not started to copy")


@mark_known_issue("an installation waits for every coordinator that runs")
def test_coordinator_with_a_read_only_card_blocks_no_model(network, other_model):
    board = network.set_up_minimal_station(3)[2]
    board.switch_off()
    network.wait_for_states({"coordinator-2": "unavailable"})
    board.switch_on("read-only")
    network.wait_for_states({"coordinator-2": "recovering"})
    install_model(network, other_model, "coordinator 2")


@mark_known_issue("the agent removes only an address that it has added")
def test_replaced_coordinator_releases_a_static_address(network):
    network.create_station(*ONE_DEVICE, coordinator_count=2)
    _, board = (
        network.add_board(serial, host).switch_on()
        for serial, host in zip("ab", COORDINATOR_HOSTS, strict=False)
    )
    network.add_board("device").switch_on()
    network.run_on_station("station", "setup", "--yes")
    network.wait_for_states()
    board.break_down()
    network.add_board("spare").switch_on()
    network.wait_for_pending("spare")
    network.wait_for_states({"coordinator-1": "unavailable"})
    network.run_on_station(*APPROVAL, 1)
    network.wait_for_states()
    board.set_link("up")
    board.switch_on()
    wait_until(lambda: not (board.directory / "coordinator").exists(), "the board is blank")
    if COORDINATOR_HOSTS[1] in board.list_addresses():
        raise KnownIssueError
