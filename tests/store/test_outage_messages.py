"""While the store is lost or cannot confirm writes, the operator's commands name that cause."""

import subprocess

import pytest

from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command
from store_support import read_highest_record, wait_for_loss_report


def run_failing_command(station, *arguments):
    """Returns the standard output and standard error of a command that must fail."""
    command = [get_binary_path(), *arguments, "--directory", station.directory]
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode == 0:
        pytest.fail(f"{arguments} exited with code 0: {result.stdout}")
    return result.stdout + result.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it reports only socket timeouts")
def test_model_install_names_the_missing_confirmation(launch_station, other_model):
    station = launch_station("--devices", 2, "-k", 1, "-f", 0)
    leader = station.find_leader()
    follower = next(node for node in station.coordinators if node is not leader)
    station.kill_nodes([follower, station.devices[1]], with_store_members=True)
    cause = "devices must confirm"

    def is_cause_reported():
        statuses = station.fetch_statuses()
        return len(statuses) == 2 and all(cause in str(each["health_reasons"]) for each in statuses)

    wait_until(is_cause_reported, "both coordinators report that writes cannot be confirmed")
    output = run_failing_command(station, "model", "install", other_model, "--timeout-seconds=1")
    assert "confirm" in output


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the advice ignores the store")
def test_status_does_not_suspect_the_version_of_a_device_during_a_store_loss(launch_station):
    station = launch_station("--devices", 1, "-k", 1, "-f", 0)
    run_command(get_binary_path(), "key", "create", "ana", "--directory", station.directory)
    wait_until(lambda: read_highest_record(station.devices[0]), "the device has a record")
    station.kill_nodes(station.coordinators, with_store_members=True)
    for node in station.coordinators:
        station.replace_disk(node, None)
        station.start_node(node)
    wait_for_loss_report(station)

    # Until a round trip is measured, the device is reported as unreachable.
    def fetch_settled_status():
        output = run_failing_command(station, "status")
        return "device 0 is down or unreachable" not in output and output

    assert "check its version" not in wait_until(fetch_settled_status, "the device answers pings")
