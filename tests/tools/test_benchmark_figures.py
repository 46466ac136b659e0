"""The benchmark's stalls, windows, tables and memory scaling, without a station."""

import itertools
import math
import re
import statistics
import subprocess
from datetime import datetime

import pytest

from benchmark_tool.decode_window import count_tokens_until, find_common_window
from benchmark_tool.gap_report import format_gap_report
from benchmark_tool.model_shape import make_memory_options, read_model_shape
from benchmark_tool.round_times import format_round_times
from benchmark_tool.timed_stalls import StallSchedule, stall_devices
from load_tool.history import ClientHistory, Event, RunHistory
from load_tool.processes import find_process, wait_until
from load_tool.station import Node, get_binary_path, run_command


def list_stalls(schedule, device_id, count):
    return list(itertools.islice(schedule.generate_stalls(device_id), count))


def test_stalls_have_the_rate_and_lengths_of_their_schedule():
    schedule = StallSchedule(stalls_per_s=0.8, min_duration_s=0.05, max_duration_s=0.5, seed="1")
    stalls = list_stalls(schedule, 3, 10_000)
    durations_s = [end_s - start_s for start_s, end_s in stalls]
    assert len(stalls) / (stalls[-1][1] - sum(durations_s)) == pytest.approx(0.8, rel=0.05)
    assert 0.05 <= min(durations_s) < max(durations_s) <= 0.5
    assert statistics.median(durations_s) == pytest.approx(math.sqrt(0.05 * 0.5), rel=0.05)
    assert stalls[:5] == list_stalls(schedule, 3, 5) != list_stalls(schedule, 4, 5)


def test_a_stalled_device_is_stopped_and_continues_at_the_exit():
    schedule = StallSchedule(stalls_per_s=1000, min_duration_s=600, max_duration_s=600, seed="1")
    with subprocess.Popen(["sleep", "600"]) as child:
        try:
            process = find_process(child.pid)
            with stall_devices([Node("device", {"id": 0}, process)], schedule):
                wait_until(process.is_paused, "the device is stopped")
            assert process.is_running()
            assert not process.is_paused()
        finally:
            child.kill()


def test_the_window_covers_only_the_time_in_which_all_answers_run():
    def make_clients(*token_times_s):
        return [ClientHistory("r", "normal", {}, token_times_s=times) for times in token_times_s]

    assert find_common_window(make_clients([0, 1, 2, 3], [1.5, 2.5, 3.5])) == (1.5, 3)
    assert find_common_window(make_clients([0, 1], [2, 3])) is None
    assert find_common_window(make_clients([0, 1], [])) is None
    assert find_common_window(make_clients([0, 1, 2, 3], [1.5, 2.5, 3.5]), 2) == (2, 3)
    assert find_common_window(make_clients([0, 1], [0, 1]), 2) is None
    counts = [count_tokens_until([1, 3, 3, 7], time_s) for time_s in (0, 1, 2, 3, 4, 7, 8)]
    assert counts == [0, 1, 1.5, 3, 3.25, 4, 4]


def test_round_times_are_means_of_each_matrix():
    metrics = {
        'codedlm_round_seconds_total{pass="answers",matrix="qkv",phase="input"}': 0.2,
        'codedlm_round_seconds_total{pass="answers",matrix="qkv",phase="tail"}': 0.05,
        'codedlm_round_seconds_total{pass="answers",matrix="head",phase="input"}': 0,
        'codedlm_round_seconds_total{pass="prompts",matrix="qkv",phase="input"}': 0,
        'codedlm_round_count_total{pass="answers",matrix="qkv"}': 100,
        'codedlm_round_count_total{pass="answers",matrix="head"}': 0,
        'codedlm_round_tail_seconds_total{pass="answers",cause="fault"}': 0.05,
    }
    assert [" ".join(line.split()) for line in format_round_times(metrics)] == [
        "answers, ms input tail sum rounds",
        "qkv 2.000 0.500 2.500 100",
        "all 80.0% 20.0%",
        "tail by cause: fault 20.0%",
    ]
    assert format_round_times({"codedlm_weight_rounds_total": 5}) == []


def test_the_shape_counts_the_weights_of_all_matrices(tiny_model):
    shape = read_model_shape(tiny_model)
    assert (shape.layer_count, shape.weight_count) == (4, 128 * (4 * (256 + 128 + 3 * 384) + 512))


def test_scaled_memory_admits_and_holds_as_much_as_that_of_the_full_model(tmp_path):
    preset = ("--preset", "small", "--weight-bits", 5)
    run_command(
        get_binary_path(), "model", "generate", *preset, "--layer-count", 2, "--output", tmp_path
    )

    def plan_station(*arguments):
        """Returns the MB of a coordinator's cache, and the sessions whose shares a device holds."""
        plan = run_command(get_binary_path(), "plan", "--boards", 14, *arguments)
        labels = ("memory for the cache", "memory for cache shares", "cache shares on each device")
        cache, budget, load = (float(re.search(rf"{label} +([\d.]+)", plan)[1]) for label in labels)
        return cache, budget / load

    options = make_memory_options(tmp_path, "small", ["--boards", "14", "--namespaces"])
    coordinator_bytes, device_bytes, own_bytes = (word.split("=")[1] for word in options[1::2])
    assert own_bytes == device_bytes
    cache_megabytes, load_count = plan_station(
        *("--model", tmp_path, "--memory-bytes", coordinator_bytes),
        *("--device-memory-bytes", device_bytes),
    )
    full_cache_megabytes, full_load_count = plan_station(*preset)
    assert cache_megabytes == pytest.approx(full_cache_megabytes * 2 / 40, abs=0.2)
    assert load_count == pytest.approx(full_load_count, rel=0.02)


def test_a_gap_above_4_s_is_reported_with_the_events_of_its_time(tmp_path):
    log_path = tmp_path / "log"
    log_path.write_text(
        "[2027-01-01 12:00:01.000] [info] too early\n"
        "no timestamp\n"
        "[2027-01-01 12:00:12.500] [info] round 7 is stalled\n"
    )
    log_paths = {"coordinator:1": log_path, "device:0": tmp_path / "missing"}
    client = ClientHistory("r3", "stream", {}, request_id="ab12", token_times_s=[9, 10, 14])
    history = RunHistory(
        "peak",
        clients=[client],
        events=[Event(9.5, "kill device:0")],
        start_unix_s=datetime.fromisoformat("2027-01-01 12:00:00").timestamp(),
    )
    assert format_gap_report(history, log_paths) == ""
    client.token_times_s[-1] = 20
    assert format_gap_report(history, log_paths).splitlines() == [
        "largest gap: 10.00 s from 10.000 s, before token 2 of r3 (ab12); 1 gaps exceed 4 s; "
        "2 of 2 events follow",
        "  9.500 fault: kill device:0",
        "  12.500 coordinator:1: [info] round 7 is stalled",
    ]
