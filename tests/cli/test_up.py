"""`codedlm up`: its files, its supervision of the nodes, and its network namespaces."""

import json
import os
import shutil
import signal
import subprocess
from contextlib import contextmanager
from pathlib import Path

import pytest

from load_tool.checker import compute_reference_answers
from load_tool.processes import find_children, wait_until
from load_tool.station import LocalStation, get_binary_path, run_command, start_station

FEW_NODES = ("--coordinators", 1, "--devices", 4, "-k", 2, "-f", 1)
REQUEST = {"prompt": "Maize", "max_tokens": 24, "seed": 5, "ignore_eos": True}


def fetch_completion(replica):
    return replica.fetch_json("/v1/completions", "POST", REQUEST | {"return_token_ids": True})


def assert_reference_answer(replica, model):
    expected_tokens = compute_reference_answers(model, [REQUEST])[0]
    assert fetch_completion(replica)["choices"][0]["token_ids"] == expected_tokens


def make_up_command(model, directory, *arguments):
    words = (get_binary_path(), "up", "--model", model, "--directory", directory, *arguments)
    return [str(word) for word in words]


def run_failing_up(model, directory, *arguments):
    command = make_up_command(model, directory, *arguments)
    result = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert result.returncode == 1
    return result.stderr


@contextmanager
def start_restarting_station(model, directory, *arguments, launcher=()):
    """Unlike start_station, lets `up` restart nodes, and also yields its process."""
    command = [*launcher, *make_up_command(model, directory, *arguments)]
    with subprocess.Popen(command) as supervisor:
        try:
            cluster_path = directory / "cluster.json"
            wait_until(lambda: cluster_path.exists() or supervisor.poll(), "the station is ready")
            yield supervisor, LocalStation(cluster_path)
        finally:
            supervisor.terminate()


def list_processes(station):
    nodes = [node.process for node in station.nodes]
    return nodes + list(find_children(nodes))


def test_restarts_dead_nodes_and_stops_everything_on_sigterm(tiny_model, tmp_path):
    cluster_path = tmp_path / "cluster.json"
    with start_restarting_station(tiny_model, tmp_path, *FEW_NODES) as (supervisor, station):
        assert cluster_path.stat().st_mode & 0o077 == 0
        station.kill_nodes([station.coordinators[0], station.devices[0], station.devices[1]])
        wait_until(
            lambda: all(node.process.is_running() for node in LocalStation(cluster_path).nodes),
            "cluster.json lists the new processes",
        )
        station = LocalStation(cluster_path)
        wait_until(lambda: all(map(station.has_joined, station.nodes)), "the nodes have joined")
        assert_reference_answer(station.replicas[0], tiny_model)

        processes = list_processes(station)
        station.devices[2].process.send_signal(signal.SIGSTOP)
        supervisor.terminate()
        assert supervisor.wait() == 0
        assert not any(process.is_running() for process in processes)
        assert not cluster_path.exists()


def test_nodes_do_not_outlive_a_killed_supervisor(tiny_model, tmp_path):
    with start_restarting_station(tiny_model, tmp_path, *FEW_NODES) as (supervisor, station):
        processes = list_processes(station)
        supervisor.kill()
        wait_until(lambda: not any(process.is_running() for process in processes), "all have ended")


def test_nodes_started_under_nohup_survive_a_hangup(tiny_model, tmp_path):
    with start_restarting_station(tiny_model, tmp_path, *FEW_NODES, launcher=["nohup"]) as started:
        supervisor, station = started
        processes = list_processes(station)
        # A shell that loses its terminal signals every process of the job.
        for process in [supervisor, *processes]:
            process.send_signal(signal.SIGHUP)
        assert_reference_answer(station.replicas[0], tiny_model)
        assert all(process.is_running() for process in processes)


def test_an_existing_directory_resumes_with_its_requests(tiny_model, tmp_path):
    with start_station(tiny_model, tmp_path, FEW_NODES) as station:
        first_replica = station.replicas[0]
        request_path = f"/v1/requests/{fetch_completion(first_replica)['id']}"
        record = first_replica.fetch_json(request_path)
        assert "is running in" in run_failing_up(tiny_model, tmp_path)
        assert (tmp_path / "cluster.json").exists()

    assert "created with --devices 4, not 5" in run_failing_up(tiny_model, tmp_path, "--devices", 5)
    with start_station(tiny_model, tmp_path) as station:
        assert station.replicas == [first_replica]
        assert first_replica.fetch_json(request_path) == record


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (("--devices", 11), "k + 2f"),
        (("--resident-cache-bytes", -1), "resident_cache_bytes = -1"),
        (("--device-option", "threads=2"), "threads = 2: unknown key"),
        (("--pin-cores", "5000"), "core 5000 is not available"),
    ],
)
def test_bad_arguments_start_nothing(tiny_model, tmp_path, arguments, expected_message):
    assert expected_message in run_failing_up(tiny_model, tmp_path, *arguments)
    assert list(tmp_path.iterdir()) == []


def test_a_damaged_model_starts_nothing(tiny_model, tmp_path):
    model = shutil.copytree(tiny_model, tmp_path / "model")
    model_file = max(model.iterdir(), key=lambda path: path.stat().st_size)
    content = bytearray(model_file.read_bytes())
    content[len(content) // 2] ^= 1
    model_file.write_bytes(content)
    message = run_failing_up(model, tmp_path / "station")
    assert model_file.name in message
    assert "digest" in message
    assert list((tmp_path / "station").iterdir()) == []


def test_reports_the_log_of_a_node_that_cannot_start(tiny_model, tmp_path):
    message = run_failing_up(
        tiny_model, tmp_path, *FEW_NODES, "--device-option", "memory_bytes=1e6"
    )
    assert "before the station was ready" in message
    assert "memory_bytes is 1000000" in message


def test_pins_each_node_and_its_command_to_one_core(launch_station):
    cores = sorted(os.sched_getaffinity(0))
    station = launch_station(*FEW_NODES, "--pin-cores")
    station.kill_nodes([station.devices[0]])
    station.start_node(station.devices[0])
    wait_until(lambda: station.devices[0].process.handles_signal(signal.SIGTERM), "it has started")
    for index, node in enumerate(station.nodes):
        assert os.sched_getaffinity(node.process.pid) == {cores[index % len(cores)]}


def read_sent_bytes(node):
    output = run_command(
        *("ip", "-json", "-stats", "-netns", node.entry["namespace"]),
        *("link", "show", node.entry["interface"]),
    )
    return json.loads(output)[0]["stats64"]["tx"]["bytes"]


def measure_coordinator_uplink(station, model):
    """Returns the bytes that the only coordinator sends for one checked answer."""
    request = {"prompt": list(range(60)), "max_tokens": 1, "seed": 1, "return_token_ids": True}
    initial_bytes = read_sent_bytes(station.coordinators[0])
    answer = station.replicas[0].fetch_json("/v1/completions", "POST", request)
    assert answer["choices"][0]["token_ids"] == compute_reference_answers(model, [request])[0]
    return read_sent_bytes(station.coordinators[0]) - initial_bytes


def filter_datagrams(node, rule):
    script = f"table test {{\nchain input {{\ntype filter hook input priority 0\n{rule}\n}}\n}}\n"
    run_command("ip", "netns", "exec", node.entry["namespace"], "nft", "-f", "-", input_text=script)


@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
def test_fan_out_saves_uplink_and_falls_back_where_udp_is_lost(tiny_model, tmp_path):
    arguments = ("--coordinators", 1, "--link-mbit-per-s", 1000)
    relay_arguments = (*arguments, "--coordinator-option", "use_multicast=false")
    with start_station(tiny_model, tmp_path, (*relay_arguments, "use_relays=false")) as station:
        unicast_bytes = measure_coordinator_uplink(station, tiny_model)
    with start_station(tiny_model, tmp_path, relay_arguments) as station:
        assert measure_coordinator_uplink(station, tiny_model) < unicast_bytes * 0.75

    with start_station(tiny_model, tmp_path, arguments) as station:
        assert measure_coordinator_uplink(station, tiny_model) < unicast_bytes / 3
        for device in station.devices:
            filter_datagrams(device, "meta l4proto udp numgen random mod 10 == 0 drop")
        assert_reference_answer(station.replicas[0], tiny_model)
        for device in station.devices:
            filter_datagrams(device, "meta l4proto udp drop")
        assert_reference_answer(station.replicas[0], tiny_model)
        assert "gets unicast" in Path(station.coordinators[0].entry["log_file"]).read_text()

    namespaces = run_command("ip", "netns", "list")
    assert station.cluster["switch_namespace"] not in namespaces
    assert not any(node.entry["namespace"] in namespaces for node in station.nodes)
