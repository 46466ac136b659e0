"""The store's supervisor beside a whole coordinator: its pauses, its model and its mirror."""

import re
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


def test_damaged_database_serves_nothing_beside_one_intact_voter(launch_station):
    station = launch_station(*SMALL_STATION)
    damaged_node, intact_node, absent_node = station.coordinators
    station.replicas[0].fetch_json("/v1/keys", "POST", {"user": "agronomist"})
    run_checked_workload(station, {"requests": make_requests(2)})
    database_path = damaged_node.data_directory / "store/etcd/member/snap/db"
    wait_until(lambda: b"agronomist" in database_path.read_bytes(), "etcd writes its database")
    station.kill_nodes(station.coordinators, with_store_members=True)
    # The entry's creation revision is now 0, and its modification revision 127. No value changes.
    database, count = re.subn(
        rb"(agronomist\x10).\x18.", b"\\1\x00\x18\x7f", database_path.read_bytes(), flags=re.S
    )
    assert count > 0
    database_path.write_bytes(database)

    for node in (damaged_node, intact_node):
        station.start_node(node)
    wait_until(lambda: station.has_joined(intact_node), "the intact coordinator serves")
    wait_until(
        lambda: (
            "is damaged" in str(station.replicas[0].fetch_json("/v1/status")["coordinators"][0])
        ),
        "coordinator 0 reports its damage",
    )
    assert not station.has_joined(damaged_node)
    station.start_node(absent_node)
    wait_until(lambda: station.has_joined(damaged_node), "coordinator 0 has been copied again")
    run_checked_workload(station, {"requests": make_requests(2)})
