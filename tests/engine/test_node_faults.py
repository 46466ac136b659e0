"""Answers stay right and complete while processes, disks and links fail (P1 to P4, P6)."""

import shutil
import signal
from contextlib import suppress

import pytest

from load_tool.api_client import CONNECTION_ERRORS
from load_tool.generators import make_fault
from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command
from load_tool.workload import CLIENTS
from station_checks import make_requests, needs_root, run_checked_traffic, run_checked_workload


def is_paused(traffic):
    """Returns whether every client's latest event is a comment that reports a pause."""
    clients = traffic.list_open_requests()
    return all(client.events and "paused: " in client.events[-1].description for client in clients)


@pytest.mark.sanitized
def test_workload_file_with_every_client_behaviour_and_process_fault(launch_station):
    requests = make_requests(30)
    for index, request in enumerate(requests):
        request["client"] = CLIENTS[index % len(CLIENTS)]
        request |= {"follows": f"r{index - 20}"} if index >= 20 else {"prefix": "p0"}
    after_rejoin = {"wait_for_rejoin": True}
    document = {
        "prefixes": {"p0": {"seed": 7, "tokens": 200}},
        "requests": requests,
        "faults": [
            make_fault("lie", "device:1,9", mode="zero_sum"),
            make_fault("throttle", "device:4", 0.05, cpu_fraction=0.5),
            make_fault("pause", "coordinator:follower", 0.1),
            make_fault("resume", "coordinator:paused", 0.1) | {"after_s": 2},
            make_fault("kill", "coordinator:leader", 0.3),
            make_fault("wipe_restart", "device:5", 0.3),
            make_fault("restart", "coordinator:stopped", 0.4),
            make_fault("restore_old_disk", "device:6", 0.5, snapshot_at_fraction=0.2),
            make_fault("power_cut_all", "all", 0.7) | after_rejoin,
            make_fault("restart", "all", 0.7),
        ],
        "expect": {"max_outstanding_requests": 10, "excluded_devices": [1, 9]},
    }

    history = run_checked_workload(launch_station("--faulty-devices"), document)

    for client in history.clients:
        assert client.outcome == ("cancelled" if client.client == "cancel" else "completed")
    assert sum(client.is_duplicate for client in history.clients) == 6


def test_no_round_waits_for_paused_or_killed_devices(launch_station):
    with run_checked_traffic(launch_station()) as traffic:
        traffic.apply_fault("pause", "device:0,1")
        traffic.apply_fault("kill", "device:2,3")
        traffic.wait_for_tokens(100)
        traffic.apply_fault("resume", "device:paused")
        traffic.apply_fault("wipe_restart", "device:2")
        traffic.apply_fault("restart", "device:3")
        traffic.wait_for_rejoin()
        traffic.apply_fault("kill", "device:10,11,12,13")
        traffic.wait_for_tokens()


def test_output_pauses_with_7_devices_down_and_resumes(launch_station):
    with run_checked_traffic(launch_station()) as traffic:
        traffic.apply_fault("kill", "device:0,2,4,6,8,10,12")
        wait_until(lambda: is_paused(traffic), "every stream reports the pause")
        traffic.apply_fault("restart", "device:stopped")
        traffic.wait_for_tokens()


def test_requests_are_refused_when_the_pause_outlasts_the_timeout(launch_station):
    station = launch_station("--coordinator-option", "refusal_timeout_seconds=3")
    with run_checked_traffic(station, allows_refusals=True, max_tokens=8000) as traffic:
        clients = traffic.list_open_requests()
        traffic.apply_fault("kill", "device:0,1,2,3,4,5,6,7")
        wait_until(lambda: all(client.finished_s for client in clients), "the requests end")
        for client in clients:
            assert client.outcome == "refused"
            state = station.replicas[2].fetch_json(f"/v1/requests/{client.request_id}")
            assert (state["state"], state["token_ids"]) == ("refused", client.token_ids)
        traffic.apply_fault("restart", "device:stopped")
        traffic.wait_for_tokens()


def test_each_coordinator_in_turn_can_be_lost(launch_station):
    with run_checked_traffic(launch_station()) as traffic:
        for target in ("coordinator:leader", "coordinator:follower", "coordinator:leader"):
            traffic.apply_fault("kill", target)
            traffic.wait_for_tokens()
            traffic.apply_fault("restart", "coordinator:stopped")
            traffic.wait_for_rejoin()


def test_request_whose_owners_keep_crashing_is_refused_and_the_others_finish(launch_station):
    station = launch_station()
    with run_checked_traffic(station) as traffic:
        body = {"prompt": [1], "max_tokens": 8000, "ignore_eos": True, "stream": True}
        with station.replicas[0].send_request("POST", "/v1/completions", body) as response:
            path = f"/v1/requests/{response.headers['X-Request-Id']}"
        token_count = 0

        def fetch_state_after_progress():
            """Asks the owner itself, because a restarted process may not have the request yet."""
            for index, replica in enumerate(station.replicas):
                with suppress(*CONNECTION_ERRORS):
                    state = replica.fetch_json(path, timeout_s=1)
                    has_advanced = len(state["token_ids"]) > token_count
                    if state["state"] not in ("queued", "running"):
                        return state
                    if state["owner"] == index and has_advanced:
                        return state
            return None

        while True:
            state = wait_until(fetch_state_after_progress, "the request advances or ends")
            if state["state"] != "running":
                break
            token_count = len(state["token_ids"])
            owner = station.coordinators[state["owner"]]
            station.kill_nodes([owner], signal_number=signal.SIGABRT)
            traffic.apply_fault("restart", "coordinator:stopped")
        assert state["state"] == "refused"
        assert "crashed repeatedly" in state["error"]["message"]
        traffic.wait_for_rejoin()
        traffic.wait_for_tokens()


@pytest.mark.parametrize("with_store_member", [False, True])
def test_paused_leader_that_wakes_changes_no_answer(launch_station, with_store_member):
    with run_checked_traffic(launch_station()) as traffic:
        traffic.apply_fault("pause", "coordinator:leader", with_store_member=with_store_member)
        traffic.wait_for_tokens(100)
        traffic.apply_fault("resume", "coordinator:paused")
        traffic.wait_for_tokens(100)


def test_output_resumes_after_two_coordinators_were_down(launch_station):
    with run_checked_traffic(launch_station()) as traffic:
        traffic.apply_fault("kill", "coordinator:0,1")
        traffic.apply_fault("restart", "coordinator:0")
        traffic.wait_for_tokens(100)


@pytest.mark.parametrize(
    ("action", "params"),
    [
        ("wipe_restart", {}),
        ("wipe_restart", {"new_identity": True}),
        ("restore_old_disk", {"snapshot_at_fraction": 0}),
    ],
    ids=["empty", "replaced", "rolled_back"],
)
def test_coordinator_with_a_lost_disk_rejoins_and_votes(launch_station, action, params):
    station = launch_station()
    with run_checked_traffic(station) as traffic:
        traffic.injector.take_snapshot(0, [station.coordinators[1]])
        traffic.wait_for_tokens(100)
        traffic.apply_fault(action, "coordinator:1", **params)
        traffic.wait_for_tokens()
        traffic.wait_for_rejoin()
        traffic.apply_fault("kill", "coordinator:0")
        traffic.wait_for_tokens(100)


def test_power_cut_with_one_lagging_and_one_dead_coordinator(launch_station):
    with run_checked_traffic(launch_station()) as traffic:
        traffic.apply_fault("kill", "coordinator:2")
        traffic.wait_for_tokens(100)
        traffic.apply_fault("power_cut_all")
        traffic.apply_fault("restart", "device:all coordinator:1,2")
        traffic.wait_for_tokens(100)


@needs_root
@pytest.mark.parametrize("one_way", [False, True])
def test_partitioned_leader_and_devices(launch_station, one_way):
    with run_checked_traffic(launch_station("--namespaces")) as traffic:
        for target, peers in [
            ("coordinator:leader", "all"),
            ("coordinator:leader", "coordinator:others"),
            ("coordinator:follower", "device:all"),
            ("device:0,5,9,13", "all"),
        ]:
            traffic.apply_fault("partition", target, peers=peers, one_way=one_way)
            traffic.wait_for_tokens(100)
            traffic.apply_fault("heal")
            traffic.wait_for_tokens()
            wait_until(traffic.is_station_healthy, "every node has joined again")


@needs_root
def test_partition_of_all_devices_pauses_output(launch_station):
    with run_checked_traffic(launch_station("--namespaces")) as traffic:
        traffic.apply_fault("partition", "device:all")
        wait_until(lambda: is_paused(traffic), "every stream reports the pause")
        traffic.apply_fault("heal")
        traffic.wait_for_tokens()


@needs_root
def test_slow_and_lossy_links(launch_station):
    with run_checked_traffic(launch_station("--namespaces")) as traffic:
        traffic.apply_fault("throttle", "device:1,2", link_mbit_per_s=1)
        traffic.apply_fault("throttle", "device:3,4", packet_loss_fraction=0.1)
        traffic.apply_fault("throttle", "coordinator:1", packet_loss_fraction=0.005)
        traffic.wait_for_tokens(50)


def test_overwriting_the_model_file_changes_no_answer(launch_station, tiny_model, tmp_path):
    model, other_model = shutil.copytree(tiny_model, tmp_path / "model"), tmp_path / "other"
    generate_command = (get_binary_path(), "model", "generate", "--preset", "tiny")
    run_command(*generate_command, "--seed", 2, "--output", other_model)
    with run_checked_traffic(launch_station(model=model)) as traffic:
        # In place, as `cp` and `scp` write.
        with (model / "model.bin").open("r+b") as file:
            file.write((other_model / "model.bin").read_bytes())
        traffic.wait_for_tokens()
        shutil.copyfile(tiny_model / "model.bin", model / "model.bin")  # For the reference.
