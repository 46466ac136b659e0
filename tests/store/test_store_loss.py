"""A station that has lost confirmed revisions serves nothing until the operator accepts that."""

import re
from contextlib import suppress

import pytest

from load_tool.errors import LoadToolError
from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command
from station_checks import make_requests, run_checked_workload


def run_client_command(station, *arguments):
    return run_command(get_binary_path(), *arguments, "--directory", station.directory)


def read_marker(coordinator):
    """Decodes field 1 of the coordinator's StoredMarker, which is a varint."""
    content = (coordinator.data_directory / "store/etcd/marker").read_bytes()
    varint = re.match(rb"codedlm marker 2\x08([\x80-\xff]*[\x00-\x7f])", content)[1]
    return sum((byte & 0x7F) << 7 * index for index, byte in enumerate(varint))


def read_highest_record(device):
    path = device.data_directory / "witness"
    records = re.findall(rb"(?s)witness1(.{8})", path.read_bytes()) if path.exists() else []
    return max((int.from_bytes(record, "little") for record in records), default=0)


def test_restored_backup_serves_nothing_until_the_loss_is_accepted(launch_station, tmp_path):
    station = launch_station()
    key = run_client_command(station, "key", "create", "ana").strip()
    for node in station.coordinators:
        station.copy_disk(node, tmp_path / node.name)
    run_client_command(station, "key", "revoke", "ana")
    with pytest.raises(LoadToolError, match="has lost no revision"):
        run_client_command(station, "store", "accept-loss")
    # The revocation is in at least two markers.
    marker = sorted(read_marker(node) for node in station.coordinators)[1]
    # The coordinators must send it within 1 s. A slow device can sync it after they are killed.
    with suppress(LoadToolError):
        wait_until(
            lambda: all(read_highest_record(node) >= marker for node in station.devices),
            "every device has a record of the revocation",
            timeout_s=2,
        )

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
