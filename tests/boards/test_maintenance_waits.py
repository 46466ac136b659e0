"""Maintenance beside long answers, old cards, wrong clocks and nodes that cannot take part."""

import re
import shutil
import subprocess
import time

import pytest
from board_network import (
    APPROVAL,
    COORDINATOR_HOSTS,
    ONE_DEVICE,
    STATION,
    UPDATE,
    requires_root,
)

from api_support import collect_stream
from clock_offset import make_clock_launcher
from load_tool.checker import compute_reference_answers
from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command

pytestmark = requires_root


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


def test_answer_that_outlasts_the_timeout_causes_no_rollback(network):
    network.set_up_minimal_station(1)
    # The device's link limits the token rate, so the answer outlasts the test on any machine.
    rate_limit = ("root", "tbf", "rate", "4mbit", "burst", "72k", "latency", "1s")
    run_command("tc", "qdisc", "add", "dev", network.boards[-1].port, *rate_limit)
    body = {"prompt": "Maize", "max_tokens": 8000, "ignore_eos": True, "stream": True}
    network.add_option("coordinator", "notice = 'Frost'")
    timeout_s = 1
    command = [get_binary_path(), *UPDATE, "--all-at-once", "--timeout-seconds", str(timeout_s)]
    client = network.connect_client()
    with client.send_request("POST", "/v1/completions", body) as response:
        while b"choices" not in response.readline():
            pass
        with subprocess.Popen([*command, "--directory", network.directory / STATION]) as update:
            try:
                wait_until(
                    lambda: client.fetch_json("/v1/maintenance")["is_station_drained"], "the drain"
                )
                deadline = time.monotonic() + timeout_s + 5
                while time.monotonic() < deadline:
                    line = response.readline()
                    assert line and b"[DONE]" not in line
                assert update.poll() is None
                assert network.fetch_spec()["rollback_reason"] == ""
            finally:
                update.kill()


def test_model_change_can_be_undone_in_a_drained_station(network, other_model):
    network.set_up_minimal_station(1)
    client = network.connect_client()
    network.run_on_station("model", "install", "model")
    first_digest = client.fetch_json("/v1/maintenance")["model_digest"]
    network.run_on_station("drain", "--station")
    body = {
        "prompt": "Maize",
        "max_tokens": 16,
        "seed": 1,
        "stream": True,
        "return_token_ids": True,
    }
    with client.send_request("POST", "/v1/completions", body) as first_response:
        network.run_on_station("model", "install", other_model)
        with client.send_request("POST", "/v1/completions", body) as second_response:
            output = network.run_on_station("model", "install", "model", "--timeout-seconds", 8)
            assert "finishes the earlier installation" in output
            network.run_on_station("resume")
            for model, response in (
                (network.model, first_response),
                (other_model, second_response),
            ):
                assert [collect_stream(response).token_ids] == compute_reference_answers(
                    model, [body]
                )
    wait_until(
        lambda: client.fetch_json("/v1/maintenance")["model_digest"] == first_digest,
        "the station has returned to the first model",
    )
    network.check_answer()


def test_undone_model_change_of_a_drained_station_never_serves(network, other_model):
    [board] = network.set_up_minimal_station(1)
    client = network.connect_client()
    network.run_on_station("model", "install", "model")
    first_digest = client.fetch_json("/v1/maintenance")["model_digest"]
    switch_count = board.read_log().count("switching to model")
    network.run_on_station("drain", "--station")
    body = {"prompt": "Maize", "max_tokens": 16, "stream": True}
    with client.send_request("POST", "/v1/completions", body) as response:
        for model in (other_model, "model"):
            network.run_on_station("model", "install", model)
        network.run_on_station("resume")
        response.read()
    wait_until(
        lambda: client.fetch_json("/v1/maintenance")["model_digest"] == first_digest,
        "the station has returned to the first model",
    )
    assert board.read_log().count("switching to model") == switch_count


def test_installation_names_unavailable_nodes(network, other_model):
    network.create_station("--devices", 3, "-k", 2, "-f", 0)
    boards = [network.add_board(serial).switch_on() for serial in "abcdef"]
    network.run_on_station("station", "setup", "--yes", "--coordinator-boards", "a,b,c")
    network.wait_for_states()
    for board in (boards[2], boards[4]):
        board.switch_off()
    network.wait_for_states({"coordinator-2": "unavailable", "device-1": "unavailable"})
    output = network.run_on_station("model", "install", other_model, "--timeout-seconds", 60)
    names = re.findall(r"^(.+) does not serve it yet: it is unavailable", output, re.MULTILINE)
    assert sorted(names) == ["coordinator 2", "device 1"]
    network.model = other_model
    network.check_answer()


def test_coordinator_with_a_read_only_card_blocks_no_model(network, other_model):
    board = network.set_up_minimal_station(3)[2]
    board.switch_off()
    network.wait_for_states({"coordinator-2": "unavailable"})
    copy_count = board.read_log().count("copying the store")
    board.switch_on("read-only")
    network.wait_for_states({"coordinator-2": "recovering"})
    output = network.run_on_station("model", "install", other_model, "--timeout-seconds", 8)
    assert "coordinator 2 does not serve it yet" in output
    network.model = other_model
    network.check_answer()
    # The leader would remove this intact member, although it cannot store a new copy.
    assert board.read_log().count("copying the store") == copy_count


def test_device_that_cannot_load_its_shards_fails_no_installation(network, other_model):
    network.create_station("--devices", 2, "-k", 1, "-f", 0, coordinator_count=1)
    *_, device = (network.add_board(serial).switch_on() for serial in "abc")
    network.run_on_station("station", "setup", "--yes", "--coordinator-boards", "a")
    network.wait_for_states()
    device.switch_off()
    config_file = device.directory / "device/device.toml"
    # One byte more than a device needs before any shard.
    config_file.write_text(f"memory_bytes = 200000001\n{config_file.read_text()}")
    device.start_program(get_binary_path(), "device", "--config", config_file)
    network.wait_for_states({"device-1": "rebuilding"})
    output = network.run_on_station("model", "install", other_model, "--timeout-seconds", 16)
    assert "device 1 does not serve it yet" in output
    network.model = other_model
    network.check_answer()


def replace_static_coordinator(network):
    """Returns the broken board, whose only address is that of coordinator 1, and its successor."""
    network.create_station(*ONE_DEVICE, coordinator_count=2)
    _, board = (
        network.add_board(serial, host).switch_on()
        for serial, host in zip("ab", COORDINATOR_HOSTS, strict=False)
    )
    network.add_board("device").switch_on()
    network.run_on_station("station", "setup", "--yes")
    network.wait_for_states()
    board.break_down()
    spare = network.add_board("spare").switch_on()
    network.wait_for_pending("spare")
    network.wait_for_states({"coordinator-1": "unavailable"})
    network.run_on_station(*APPROVAL, 1)
    network.wait_for_states()
    return board, spare


def test_replaced_coordinator_releases_a_static_address(network):
    board, _ = replace_static_coordinator(network)
    board.set_link("up")
    board.switch_on()
    wait_until(lambda: not board.list_addresses(), "the board has released the address")
    board.cut_power()
    board.switch_on()
    wait_until(lambda: not board.list_addresses(), "it has done so again after a reboot")
    network.check_answer(network.connect_client(1))


def test_replaced_coordinator_releases_a_static_address_that_blocks_its_successor(network):
    board, spare = replace_static_coordinator(network)
    spare.cut_power()
    board.set_link("up")
    board.switch_on()
    spare.switch_on().wait_for_log("another machine has it")
    wait_until(lambda: COORDINATOR_HOSTS[1] in spare.list_addresses(), "the successor has it")
    assert not board.list_addresses()
    network.wait_for_states()


@pytest.mark.xfail(strict=True, reason="the agent knows no other address", raises=AssertionError)
def test_board_keeps_an_address_after_it_has_released_its_only_one(network):
    network.run_codedlm("cooperative", "init", "--directory", "cooperative")
    board = network.add_board("replaced", COORDINATOR_HOSTS[1])
    board.directory.mkdir()
    (board.directory / "released-address").write_text(board.address)
    board.switch_on().wait_for_log("belongs to the coordinator's successor")
    assert board.list_addresses()
