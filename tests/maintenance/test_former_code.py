"""A coordinator whose configuration has missed a change of k."""

import signal
from contextlib import suppress
from pathlib import Path

from test_model_recovery import read_shard_times
from test_model_storage import SMALL_CODE

from load_tool.api_client import CONNECTION_ERRORS
from load_tool.processes import wait_until


def wait_for_status(replica, predicate, description):
    def check_status():
        with suppress(*CONNECTION_ERRORS):
            return predicate(replica.fetch_json("/v1/status"))

    wait_until(check_status, description)


def are_devices_ready(status):
    return all(device["state"] == "ready" for device in status["devices"])


def test_coordinator_with_a_former_code_changes_no_shard(launch_station):
    station = launch_station(*SMALL_CODE)
    former, *updated = station.coordinators
    station.kill_nodes(station.nodes)
    for node in updated:
        path = Path(node.entry["command"][-1])
        path.write_text(path.read_text().replace("data_shard_count = 2", "data_shard_count = 3"))
    for node in updated + station.devices:
        station.start_node(node)
    wait_for_status(station.replicas[1], are_devices_ready, "the devices have shards for k = 3")
    station.start_node(former)
    wait_for_status(
        station.replicas[0],
        lambda status: status["coordinators"][0]["state"] != "recovering",
        "coordinator 0 has the store",
    )
    station.kill_nodes(station.devices)
    shard_times = read_shard_times(station)

    # The devices restart, and reach coordinator 0 first.
    station.signal_nodes(updated, signal.SIGSTOP, with_store_members=False)
    logs = [station.directory / f"device-{node.id}.restarted.log" for node in station.devices]
    for node, log in zip(station.devices, logs, strict=True):
        log.unlink()
        station.start_node(node)
    wait_until(
        lambda: all("connected to coordinator 0" in log.read_text() for log in logs),
        "the devices are connected",
    )
    station.signal_nodes(updated, signal.SIGCONT, with_store_members=False)
    wait_until(
        lambda: all("all shards are loaded" in log.read_text() for log in logs),
        "the devices have loaded shards",
    )
    assert read_shard_times(station) == shard_times
