"""Kills `upgrade`, `drain` and `board release` at each step. Too slow for the default stages."""

import functools
import itertools
import shutil
import signal
import subprocess

import pytest
from test_upgrade_order import (
    COORDINATOR_NAMES,
    list_device_names,
    make_upgrade_command,
    station,  # noqa: F401
)

from api_support import make_request, post_completion
from audit_support import start_miscomputing
from health_support import SMALL_STATION
from interruptions import check_each_step
from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command

NODE_NAMES = [*COORDINATOR_NAMES, *list_device_names(0)]


def copy_directory(local_station, tmp_path):
    ignore = shutil.ignore_patterns("data")
    return shutil.copytree(local_station.directory, tmp_path / "old-copy", ignore=ignore)


@pytest.fixture
def upgrade_command(station, tmp_path):  # noqa: F811
    """The mock station's node restarts with the new version once the SSH stub has its address."""
    addresses = {name: f"127.0.1.{index + 1}" for index, name in enumerate(NODE_NAMES)}
    log_file, ssh_file = tmp_path / "installations", tmp_path / "ssh"
    ssh_file.write_text(f'case "$*" in *--install*) echo "$9" >>{log_file};; esac\n')
    command = make_upgrade_command(station, tmp_path, f"sh {ssh_file}")
    format_status = station.format_status

    def format_status_after_installations(coordinator_id):
        installed = log_file.read_text().split()
        new_names = {name for name in NODE_NAMES if addresses[name] in installed}
        if new_names := new_names - station.upgraded_names:
            station.install_packages(new_names)
        status = format_status(coordinator_id)
        for name, node in zip(NODE_NAMES, status["coordinators"] + status["devices"], strict=True):
            node["address"] = addresses[name]
        return status

    station.format_status = format_status_after_installations
    return command


def check_upgrade(mock, command, run):
    log_file = command[2].with_name("installations")
    log_file.write_text("")
    mock.upgraded_names, mock.is_drained, mock.events = set(list_device_names(2)), False, []
    result = run(*command[1:])
    if result.returncode != 0:
        subprocess.run(command, capture_output=True, text=True, check=True)
    assert (mock.upgraded_names, mock.drained_ids) == (set(NODE_NAMES), set())
    assert len(log_file.read_text().split()) == 5
    assert not mock.is_drained
    return result


def test_rolling_upgrade_continues(station, upgrade_command):  # noqa: F811
    check_each_step(lambda run, _: check_upgrade(station, upgrade_command, run), ["connect"])


def test_upgrade_continues_after_each_call_of_its_drain(station, upgrade_command):  # noqa: F811
    """The command polls for 8 s before it drains the station, so the mock counts from there."""
    station.data_shard_count = 10
    handle_call = station.handle_call

    def run_until_call(call_number, *arguments):
        call_numbers = itertools.count(1)

        def handle_call_and_kill(*call):
            reply = handle_call(*call)
            if "drain" in station.events and next(call_numbers) == call_number:
                process.kill()
            return reply

        station.handle_call = handle_call_and_kill
        process = subprocess.Popen(
            [get_binary_path(), *arguments], stderr=subprocess.PIPE, text=True
        )
        _, errors = process.communicate()
        station.handle_call = handle_call
        assert process.returncode in (0, -signal.SIGKILL), errors
        return subprocess.CompletedProcess(arguments, process.returncode, stderr=errors)

    for call_number in itertools.count(1):
        run = functools.partial(run_until_call, call_number)
        if check_upgrade(station, upgrade_command, run).returncode == 0:
            break
    print(f"{call_number - 1} interruptions")
    assert call_number > 3


def test_drain_of_a_board_can_be_repeated_from_an_old_copy(launch_station, tmp_path):
    local_station = launch_station("--devices", 2, "-k", 1, "-f", 0)
    old_copy = copy_directory(local_station, tmp_path)

    def list_drained_ids():
        states = [replica.fetch_json("/v1/maintenance") for replica in local_station.replicas]
        return [index for index, state in enumerate(states) if state["is_coordinator_drained"]]

    def finish_command(run, *arguments):
        result = run(*arguments, "--directory", local_station.directory)
        if result.returncode != 0:
            run_command(get_binary_path(), *arguments, "--directory", old_copy)
        return result

    def check_step(run, _index):
        results = [finish_command(run, "drain", "--device", 1)]
        results.append(finish_command(run, "drain", "--coordinator", 1))
        assert list_drained_ids() == [1]
        results.append(finish_command(run, "resume"))
        assert list_drained_ids() == []
        return max(results, key=lambda result: result.returncode != 0)

    check_each_step(check_step, ["connect"])


def test_installation_continues_from_an_old_copy(launch_station, tiny_model, other_model, tmp_path):
    local_station = launch_station("--devices", 1, "-k", 1, "-f", 0)
    old_copy = copy_directory(local_station, tmp_path)
    replica = local_station.replicas[0]

    def check_step(run, index):
        previous_model = replica.fetch_json("/v1/status")["model"]
        arguments = ("model", "install", [other_model, tiny_model][index % 2])
        result = run(*arguments, "--directory", local_station.directory)
        if result.returncode != 0:
            run_command(get_binary_path(), *arguments, "--directory", old_copy)
        assert replica.fetch_json("/v1/status")["model"]["digest"] != previous_model["digest"]
        return result

    check_each_step(check_step, ["connect"], first_poll_number=16)


def test_release_can_be_repeated_from_an_old_copy(launch_station, tmp_path):
    local_station = launch_station(*SMALL_STATION)
    old_copy = copy_directory(local_station, tmp_path)
    start_miscomputing(local_station, 0, "always")
    replica, seeds = local_station.replicas[1], itertools.count()

    def is_quarantined():
        return replica.fetch_json("/v1/status")["coordinators"][0]["is_quarantined"]

    def is_quarantined_after_audit():
        seed = next(seeds)
        body = make_request(prompt=[seed % 200, 1, 2], seed=seed, max_tokens=20)
        path = f"/v1/requests/{post_completion(replica, body).body['id']}"
        wait_until(lambda: replica.fetch_json(path)["audit"] != "pending", "the audit has ended")
        return is_quarantined()

    def check_step(run, _index):
        wait_until(is_quarantined_after_audit, "coordinator 0 is in quarantine")
        arguments = ("board", "release", "--coordinator", 0)
        result = run(*arguments, "--directory", local_station.directory)
        if result.returncode != 0:
            run_command(get_binary_path(), *arguments, "--directory", old_copy)
        wait_until(lambda: not is_quarantined(), "the quarantine has ended")
        run_command(get_binary_path(), *arguments, "--directory", old_copy)
        return result

    check_each_step(check_step, ["connect"])
