"""Measures one Google benchmark natively, and estimates its time on a Raspberry Pi 5."""

import json
import tempfile
from dataclasses import dataclass
from pathlib import Path

from arm_cost.cycle_model import estimate_cycles_per_instruction
from load_tool.errors import LoadToolError
from load_tool.station import get_binary_path, run_command
from load_tool.workload import JsonObject

CLOCK_HZ = 2.4e9
MIN_BENCHMARK_TIME_S = 0.2
SECONDS_BY_UNIT = {"ns": 1e-9, "us": 1e-6, "ms": 1e-3, "s": 1}


@dataclass(frozen=True)
class StepCost:
    """Of one iteration."""

    native_s: float
    instruction_count: float
    cycle_count: float

    @property
    def estimated_s(self) -> float:
        return self.cycle_count / CLOCK_HZ


def measure_step(step: str, arm_build: Path, sysroot: Path) -> StepCost:
    """`step` is PROGRAM:BENCHMARK, with the full name of one benchmark."""
    program, _, name = step.partition(":")
    native_directory = get_binary_path().parent
    native_run = _run_benchmark(name, native_directory / program)
    with tempfile.NamedTemporaryFile("r") as trace:
        emulated_run = _run_benchmark(
            name,
            *("qemu-aarch64", "-cpu", "cortex-a76", "-L", sysroot),
            *("-plugin", f"{native_directory / 'libqemu_tracer.so'},output={trace.name}"),
            arm_build / "bin" / program,
        )
        count_line, *window_lines = trace.read().splitlines()
    instruction_count = int(count_line) / emulated_run["iterations"]
    windows = [[int(word) for word in line.split()] for line in window_lines]
    return StepCost(
        native_run["cpu_time"] * SECONDS_BY_UNIT[native_run["time_unit"]],
        instruction_count,
        instruction_count * estimate_cycles_per_instruction(windows),
    )


def _run_benchmark(name: str, *command: object) -> JsonObject:
    output = run_command(
        *command,
        f"--benchmark_filter=^{name}$",
        f"--benchmark_min_time={MIN_BENCHMARK_TIME_S}",
        "--benchmark_format=json",
    )
    runs: list[JsonObject] = json.loads(output)["benchmarks"] if output else []
    if len(runs) != 1:
        raise LoadToolError(f"{command[-1]} has {len(runs)} benchmarks named {name}, expected 1")
    return runs[0]
