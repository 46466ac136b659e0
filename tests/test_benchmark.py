"""scripts/benchmark runs its measures and checks their answers. No test asserts a speed."""

import subprocess
from pathlib import Path

from benchmark_tool.figures import format_gaps, list_gaps_s
from load_tool.history import ClientHistory

SCRIPT_PATH = Path(__file__).resolve().parents[1] / "scripts/benchmark"


def run_benchmark(model_directory, *measures):
    options = ["--preset", "tiny", "--tokens", "16", "--prompt-scale", "0.1", "--window-s", "1"]
    command = [SCRIPT_PATH, "--model", model_directory, *options, "--measures", *measures]
    return subprocess.run(command, capture_output=True, text=True)


def test_measures_print_figures_and_check_answers(tiny_model):
    measures = ["fault-cost:30", "decode:2", "interference:3", "slow-device:2", "leader-loss:6"]
    measures += ["prompt:200", "question:200", "long-prompt:2"]
    result = run_benchmark(tiny_model, *measures)
    assert result.returncode == 0, result.stdout + result.stderr
    *lines, verdict = result.stdout.splitlines()[1:]
    assert [line.split(": ")[0] for line in lines if not line.startswith(" ")] == measures
    assert verdict.startswith("every answer equals the reference")


def test_fault_cost_rejects_a_station_that_has_had_faults(tiny_model):
    result = run_benchmark(tiny_model, "single", "fault-cost")
    assert result.returncode == 2
    assert "list fault-cost first" in result.stderr


def test_gaps_of_an_interval_include_those_that_overlap_its_ends():
    client = ClientHistory("r0", "normal", {}, token_times_s=[0, 1, 3, 6, 10, 15])
    gaps_s = list_gaps_s(client, 2, 7)
    assert gaps_s == [2, 3, 4]
    assert format_gaps([gaps_s, [1], []]) == "gap 2.00/4.00/4.00 s, worst mean 3.00 s"
