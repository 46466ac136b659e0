"""Helpers that start a station, put load on it and check the history against the promises."""

import os
import re
import shutil
from contextlib import contextmanager
from pathlib import Path

import pytest

from load_tool.checker import find_violations
from load_tool.history import save_history
from load_tool.processes import ProcessThrottle, find_children
from load_tool.report import format_summary, summarize_history
from load_tool.runner import RunOptions, run_workload
from load_tool.station import start_station
from load_tool.traffic import start_traffic
from load_tool.workload import parse_workload

FATAL_LOG_PATTERN = re.compile(r"\w+Sanitizer|runtime error:|check failed|terminate called", re.I)

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")


@contextmanager
def start_checked_station(model_directory, directory, up_arguments=()):
    """Fails if a node's log has a sanitizer report or a failed assertion, even at shutdown."""
    with start_station(model_directory, directory, up_arguments) as station:
        yield station
    for path in directory.rglob("*.log"):
        log = path.read_text(errors="replace")
        if match := FATAL_LOG_PATTERN.search(log):
            pytest.fail(f"{path}:\n{log[max(match.start() - 500, 0) :][:8000]}")


def run_module_station(model_directory, tmp_path_factory):
    with start_checked_station(model_directory, tmp_path_factory.mktemp("station")) as station:
        yield station
    for node in station.nodes:  # About 400 MB, mostly etcd's preallocated logs.
        shutil.rmtree(node.data_directory)


def get_model_directory(station):
    return Path(station.cluster["model_directory"])


def check_history(station, history, allows_refusals=False):
    save_history(history, station.directory / "history.json")
    print(f"logs and history: {station.directory}\n{format_summary(summarize_history(history))}")
    assert find_violations(history, get_model_directory(station)) == []
    if not allows_refusals:
        assert [client.error for client in history.clients if client.outcome == "refused"] == []


def run_checked_workload(station, document, timeout_s=600):
    history = run_workload(parse_workload(document), station, RunOptions(timeout_s=timeout_s))
    check_history(station, history)
    return history


@contextmanager
def run_checked_traffic(station, allows_refusals=False, **options):
    """Yields Traffic on which every client is streaming, and checks its history on exit."""
    with start_traffic(station, **options) as traffic:
        traffic.wait_for_tokens()
        yield traffic
    check_history(station, traffic.history, allows_refusals)


def make_requests(request_count, **overrides):
    return [
        {"id": f"r{index}", "prompt_seed": index, "prompt_tokens": 90, "max_tokens": 200}
        | {"temperature": 0.7, "top_p": 0.95, "seed": index}
        | overrides
        for index in range(request_count)
    ]


def get_counter(traffic, name):
    """Returns a counter's increase over all coordinators since the traffic started."""
    traffic.monitor.take_sample()
    metric_name = f"codedlm_{name}_total"
    assert metric_name in traffic.monitor.counters
    return traffic.monitor.counters[metric_name]


def format_devices(device_ids):
    return "device:" + ",".join(map(str, device_ids))


@contextmanager
def pause_store_member(coordinator):
    throttle = ProcessThrottle(list(find_children([coordinator.process])), cpu_fraction=0)
    try:
        yield
    finally:
        throttle.release_processes()


def throttle_devices(station):
    """Delays rounds by 0.1 s, so that 7,000 tokens last for minutes and no pause is reported."""
    throttle = {"stall_probability": 1, "stall_min_ms": 100, "stall_max_ms": 100}
    for device in station.devices:
        station.set_device_fault(device, "throttle", throttle)
