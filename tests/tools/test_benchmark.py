"""scripts/benchmark runs its measures and checks their answers. No test asserts a speed."""

import os
import re
import subprocess
import time
from argparse import Namespace
from pathlib import Path

import pytest

from benchmark_tool.board import compute_limits, predict_token_rate
from benchmark_tool.emulation import run_switch
from benchmark_tool.figures import format_gaps, list_gaps_s
from load_tool.errors import LoadToolError
from load_tool.history import ClientHistory, load_history, save_history
from load_tool.processes import wait_until
from load_tool.station import LocalStation, run_command
from station_checks import needs_root, run_checked_traffic

SCRIPT_PATH = Path(__file__).resolve().parents[2] / "scripts/benchmark"


def run_benchmark(model_directory, *measures):
    options = ["--preset", "tiny", "--tokens", "16", "--prompt-scale", "0.1", "--window-s", "1"]
    command = [SCRIPT_PATH, "--model", model_directory, *options, "--measures", *measures]
    return subprocess.run(command, capture_output=True, text=True)


def test_measures_print_figures_and_check_answers(tiny_model):
    measures = ["fault-cost:30", "decode:2", "interference:3", "slow-device:2", "leader-loss:6"]
    measures += ["prompt:200", "question:200", "long-prompt:2", "context:3", "rebuild:2"]
    measures += ["slow-leader:4", "sessions:3", "owner-loss:3"]
    options = ["--stalls", "per-second", "--scale-memory", "--variant", "--boards 14"]
    result = run_benchmark(tiny_model, *measures, *options)
    assert result.returncode == 0, result.stdout + result.stderr
    *lines, verdict = result.stdout.splitlines()[2:]
    assert [line.split(": ")[0] for line in lines if not line.startswith(" ")] == measures
    assert verdict.startswith("every answer equals the reference")
    assert re.search(r"^  CPU of the busiest owner +\d", result.stdout, re.MULTILINE)


def test_audit_measure_interrupts_an_idle_time_audit(tiny_model):
    variant = "--devices 4 -k 2 -f 1 --coordinator-option audit=idle"
    result = run_benchmark(tiny_model, "audit:200", "--no-faults", "--variant", variant)
    assert result.returncode == 0, result.stdout + result.stderr
    assert re.search(r"passed \S+ s later; during an audit: first token", result.stdout)


def test_kept_station_forgets_its_liars_and_saved_answers_are_checked_later(tiny_model, tmp_path):
    histories = tmp_path / "histories"
    options = ["--directory", tmp_path / "station", "--histories", histories]
    for further_options in ([], ["--no-liars", "--sharing", "none"]):
        result = run_benchmark(tiny_model, "burst:3", *options, *further_options)
        assert result.returncode == 0, result.stdout + result.stderr
        assert "not yet compared" in result.stdout
    paths = sorted(histories.glob("*.json"))
    assert len(list(histories.glob("logs/*/coordinator-0-*.log"))) == 2 * 2
    assert [len(load_history(path).excluded_devices) for path in paths[1::2]] == [2, 0]

    command = [SCRIPT_PATH, "check", "--model", tiny_model, *paths]
    assert run_command(*command) == "every answer equals the reference\n"
    history = load_history(paths[-1])
    history.clients[0].token_ids[-1] ^= 1
    save_history(history, paths[-1])
    with pytest.raises(LoadToolError, match="exited with 1"):
        run_command(*command)


def test_repeated_signals_end_a_run_and_its_station(tiny_model, tmp_path):
    options = ["--directory", tmp_path, "--tokens", "8000", "--no-faults", "--measures", "decode"]
    variant = ["--variant", "--coordinators 1 --devices 4 -k 2 -f 1"]
    with subprocess.Popen([SCRIPT_PATH, "--model", tiny_model, *options, *variant]) as benchmark:
        try:
            wait_until((tmp_path / "cluster.json").exists, "the station is ready")
            station = LocalStation(tmp_path / "cluster.json")
            wait_until(
                lambda: station.replicas[0].fetch_metrics()["codedlm_generated_tokens_total"] > 200,
                "the measure runs",
            )
            deadline = time.monotonic() + 120
            while any(node.process.is_running() for node in station.nodes):
                assert time.monotonic() < deadline
                benchmark.terminate()
                time.sleep(0.001)
            benchmark.wait(timeout=120)
        finally:
            benchmark.kill()


def test_a_directory_of_another_station_is_left_unchanged(tiny_model, tmp_path):
    store = tmp_path / "coordinator-0/data/store"
    store.mkdir(parents=True)
    result = run_benchmark(tiny_model, "single", "--directory", tmp_path)
    assert result.returncode == 2
    assert "use a new directory" in result.stderr
    assert store.exists()


def test_fault_cost_rejects_a_station_that_has_had_faults(tiny_model):
    result = run_benchmark(tiny_model, "single", "fault-cost")
    assert result.returncode == 2
    assert "list fault-cost first" in result.stderr


@needs_root
def test_answers_are_correct_behind_a_switch_that_loses_frames(launch_station):
    station = launch_station(
        *("--coordinators", 1, "--devices", 4, "-k", 2, "-f", 1, "--link-mbit-per-s", 1000)
    )
    with (
        run_switch(
            station, [max(os.sched_getaffinity(0))], Namespace(loss_fraction=0.05, delay_us=0)
        ),
        run_checked_traffic(station) as traffic,
    ):
        traffic.wait_for_tokens(50)
    namespace = station.devices[0].entry["namespace"]
    assert " retrans:" in run_command("ss", "--net", namespace, "--tcp", "--info")


def test_board_measures_the_link_to_a_peer_and_predicts_a_rate():
    command = ["taskset", "--cpu-list", str(min(os.sched_getaffinity(0))), SCRIPT_PATH, "board"]
    with subprocess.Popen([*command, "--listen", "127.0.0.1"]) as listener:
        try:
            output = run_command(*command, "--peer", "127.0.0.1", "--boards", 14)
        finally:
            listener.kill()
    assert "assumed" not in output
    for label in ("link", "kernel", "memory", "aes-128-gcm", "replies"):
        assert float(re.search(rf"{label}:? ([\d.]+)", output)[1]) > 0, output
    assert re.search(r"predicted: \d+ tokens/s", output)


def test_a_slow_link_decides_the_predicted_rate():
    limits = compute_limits(["--preset=13b", "--link-bytes-per-second=11.7e6"])
    assert limits["replies"] == min(limits.values())
    assert limits["replies"] / 2 < predict_token_rate(limits) < limits["replies"]


def test_gaps_of_an_interval_include_those_that_overlap_its_ends():
    client = ClientHistory("r0", "normal", {}, token_times_s=[0, 1, 3, 6, 10, 15])
    gaps_s = list_gaps_s(client, 2, 7)
    assert gaps_s == [2, 3, 4]
    assert format_gaps([gaps_s, [1], []]) == "gap 2.00/4.00/4.00 s, worst mean 3.00 s"
