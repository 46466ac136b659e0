"""A station that has lost confirmed revisions serves nothing until the operator accepts that."""

import time

import pytest

from load_tool.errors import LoadToolError
from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command
from station_checks import make_requests, run_checked_workload


def run_client_command(station, *arguments):
    return run_command(get_binary_path(), *arguments, "--directory", station.directory)


def test_restored_backup_serves_nothing_until_the_loss_is_accepted(launch_station, tmp_path):
    station = launch_station()
    key = run_client_command(station, "key", "create", "ana").strip()
    for node in station.coordinators:
        station.copy_disk(node, tmp_path / node.name)
    run_client_command(station, "key", "revoke", "ana")
    with pytest.raises(LoadToolError, match="has lost no revision"):
        run_client_command(station, "store", "accept-loss")
    time.sleep(2)  # The devices learn a confirmed revision within 1 s.

    station.kill_nodes(station.coordinators, with_store_members=True)
    for node in station.coordinators:
        station.replace_disk(node, None if node.id == 1 else tmp_path / node.name)
        station.start_node(node)

    def is_loss_reported():
        reasons = [status["pause_reason"] for status in station.fetch_statuses()]
        return len(reasons) == 3 and all("store accept-loss" in str(text) for text in reasons)

    wait_until(is_loss_reported, "every coordinator reports the loss")
    assert not any(station.has_joined(node) for node in station.coordinators)
    with pytest.raises(LoadToolError, match=r"(?s)key revocations.*HTTP 503"):
        run_client_command(station, "ask", "--api-key", key, "Hello")

    assert "Accepted: " in run_client_command(station, "store", "accept-loss")
    assert "ana   active" in run_client_command(station, "key", "list")
    run_checked_workload(station, {"requests": make_requests(3)})
