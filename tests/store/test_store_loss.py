"""A station that has lost confirmed revisions serves nothing until the operator accepts that."""

import re
from contextlib import suppress

import pytest

from interruptions import check_each_step
from load_tool.errors import LoadToolError
from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command
from station_checks import make_requests, run_checked_workload
from store_support import read_highest_record, wait_for_loss_report


def run_client_command(station, *arguments):
    return run_command(get_binary_path(), *arguments, "--directory", station.directory)


def read_marker(coordinator):
    """Decodes field 1 of the coordinator's StoredMarker, which is a varint."""
    content = (coordinator.data_directory / "store/etcd/marker").read_bytes()
    varint = re.match(rb"codedlm marker 2\x08([\x80-\xff]*[\x00-\x7f])", content)[1]
    return sum((byte & 0x7F) << 7 * index for index, byte in enumerate(varint))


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

    wait_for_loss_report(station)
    assert not any(station.has_joined(node) for node in station.coordinators)
    with pytest.raises(LoadToolError, match=r"(?s)key revocations.*HTTP 503"):
        run_client_command(station, "ask", "--api-key", key, "Hello")

    assert "Accepted: " in run_client_command(station, "store", "accept-loss")
    assert "ana   active" in run_client_command(station, "key", "list")
    run_checked_workload(station, {"requests": make_requests(3)})


def test_interrupted_acceptance_of_a_loss_can_be_repeated(launch_station):
    station = launch_station("--devices", 1, "-k", 1, "-f", 0)
    command = ("store", "accept-loss", "--directory", station.directory)

    def check_step(run, index):
        run_client_command(station, "key", "create", f"user-{index}")
        run_checked_workload(station, {"requests": make_requests(1)})
        station.kill_nodes(station.coordinators, with_store_members=True)
        for node in station.coordinators:
            station.replace_disk(node, None)
            station.start_node(node)
        wait_for_loss_report(station)
        result = run(*command)
        if result.returncode != 0:
            try:
                run_command(get_binary_path(), *command)
            except LoadToolError as error:
                assert "has lost no revision" in str(error)
                wait_until(
                    lambda: all(map(station.has_joined, station.coordinators)),
                    "the acceptance of the killed command has started the store",
                )
        assert "user-" not in run_client_command(station, "key", "list")
        return result

    check_each_step(check_step, ["connect"])
