"""The store's supervisor draws no conclusion from its own pause, or from a missing model."""

import shutil
import signal
import time

import pytest

from load_tool.processes import find_children, wait_until
from station_checks import make_requests, run_checked_workload

SMALL_STATION = ("--devices", 4, "-k", 2, "-f", 1)
STUCK_TIMEOUT_S = 60  # After this time, a member that does not follow its leader is replaced.


@pytest.mark.starts_first
def test_paused_coordinator_keeps_its_member(launch_station):
    station = launch_station(*SMALL_STATION)
    leader = station.find_leader()
    absent_node, paused_node = (node for node in station.coordinators if node is not leader)
    station.kill_nodes([absent_node], with_store_members=True)
    members = list(find_children([paused_node.process]))
    station.signal_nodes([paused_node], signal.SIGSTOP, with_store_members=False)
    time.sleep(STUCK_TIMEOUT_S + 2)
    station.signal_nodes([paused_node], signal.SIGCONT, with_store_members=False)
    wait_until(lambda: station.has_joined(paused_node), "the coordinator serves again")
    run_checked_workload(station, {"requests": make_requests(3)})
    assert [member.is_running() for member in members] == [True]


def test_coordinators_without_a_model_read_the_devices(launch_station, tiny_model, tmp_path):
    model_directory = shutil.copytree(tiny_model, tmp_path / "model")
    station = launch_station(*SMALL_STATION, model=model_directory)
    for node in station.coordinators:
        station.copy_disk(node, tmp_path / node.name)
    # With a voter down, a write is confirmed only after the devices have recorded it.
    station.kill_nodes(station.coordinators[2:], with_store_members=True)
    run_checked_workload(station, {"requests": make_requests(1)})

    station.kill_nodes(station.coordinators, with_store_members=True)
    shutil.rmtree(model_directory)
    for node in station.coordinators:
        station.replace_disk(node, tmp_path / node.name)
        station.start_node(node)

    def is_loss_reported():
        statuses = station.fetch_statuses()
        return len(statuses) == 3 and all("store accept-loss" in str(one) for one in statuses)

    wait_until(is_loss_reported, "every coordinator reports the loss")
