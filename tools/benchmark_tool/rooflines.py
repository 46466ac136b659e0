"""Measures the limits of the hardware under an idle station: compute, DRAM and links."""

import json
import math
import os
import statistics
import sys
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from load_tool.errors import LoadToolError
from load_tool.station import LocalStation, run_command

MIN_BENCHMARK_TIME_S = 0.5
MEMORY_BENCHMARK_NAME = "MemoryBandwidth/streams:4"
# Of a 5-bit model's data and parity shards.
WEIGHT_BIT_COUNTS = (5, 8)
BATCH_SIZES = (8, 32)
KERNEL_BATCH_SIZES = (1, 4, 8, 12, 13, 17, 32, 128)
# Also under CODEDLM_BINARY, so that every version has the same roofline.
KERNEL_BENCHMARK_PATH = Path(__file__).resolve().parents[2] / "build/bin/kernels_benchmark"


def describe_processor() -> str:
    first_core = Path("/proc/cpuinfo").read_text().partition("\n\n")[0]
    lines = (line.partition(":") for line in first_core.splitlines())
    fields = {key.strip(): value.strip() for key, _, value in lines}
    if "model name" not in fields:
        return f"CPU part {fields.get('CPU part', 'unknown')}"
    return f"{fields['model name']}, family {fields.get('cpu family')} model {fields.get('model')}"


def get_kernel_name(bit_count: int, batch_size: int, preset: str = "13b") -> str:
    shard = "13b/896x5120" if preset == "13b" else "small/96x512"
    return f"Multiply/{shard}/bits:{bit_count}/limit:29/inputs:{batch_size}"


def round_batch_size(batch_size: int) -> int:
    """Returns the nearest batch size that kernels_benchmark has."""
    return min(KERNEL_BATCH_SIZES, key=lambda size: abs(math.log(size / batch_size)))


def measure_total_rate(cores: Sequence[int], benchmark_name: str, counter_name: str) -> float:
    return sum(_measure_core_rates(cores, benchmark_name, counter_name))


def measure_shard_rate(cores: Sequence[int], preset: str, batch_size: int) -> float:
    """Returns the multiply-adds per second of all `cores`, half of them on parity shards."""
    return statistics.harmonic_mean(
        measure_total_rate(cores, get_kernel_name(bit_count, batch_size, preset), "MAC")
        for bit_count in WEIGHT_BIT_COUNTS
    )


def measure_rooflines(station: LocalStation, core_count: int) -> str:
    """Returns the median rates of one core while `core_count` cores run the same benchmark."""
    cores = sorted(os.sched_getaffinity(0))[:core_count]
    peak_rate = _measure_rate(cores, "InstructionPeak", "MAC")
    parts = [f"{len(cores)} cores, instruction peak {_format_rate(peak_rate)} GMAC/s"]
    for bit_count in WEIGHT_BIT_COUNTS:
        rates = [
            _measure_rate(cores, get_kernel_name(bit_count, size), "MAC") for size in BATCH_SIZES
        ]
        parts.append(
            f"{bit_count}-bit kernel at batch {'/'.join(map(str, BATCH_SIZES))} "
            + "/".join(_format_rate(rate, peak_rate) for rate in rates)
        )
    memory_rate = _measure_rate(cores, MEMORY_BENCHMARK_NAME, "bytes")
    parts.append(f"DRAM {_format_rate(memory_rate)} GB/s")
    if "namespace" in station.nodes[0].entry:
        parts.append(f"link {_measure_link_rate(station) / 1e6:.0f} MB/s")
    return ", ".join(parts)


def _format_rate(rate: float | None, peak_rate: float | None = None) -> str:
    if rate is None:
        return "n/a"
    return f"{rate / 1e9:.1f}" + (f" ({rate / peak_rate:.0%})" if peak_rate else "")


def _measure_rate(cores: list[int], benchmark_name: str, counter_name: str) -> float | None:
    """Returns None if the benchmark skips itself, as InstructionPeak does on AVX2."""
    rates = _measure_core_rates(cores, benchmark_name, counter_name)
    return statistics.median(rates) if rates else None


def _measure_core_rates(
    cores: Sequence[int], benchmark_name: str, counter_name: str
) -> list[float]:
    def run_benchmark(core: int) -> float | None:
        output = run_command(
            *("taskset", "--cpu-list", core, KERNEL_BENCHMARK_PATH),
            f"--benchmark_filter=^{benchmark_name}$",
            f"--benchmark_min_time={MIN_BENCHMARK_TIME_S}",
            "--benchmark_format=json",
        )
        if not output:
            raise LoadToolError(f"kernels_benchmark has no benchmark named {benchmark_name}")
        rate: float | None = json.loads(output)["benchmarks"][0].get(counter_name)
        return rate

    with ThreadPoolExecutor(len(cores)) as executor:
        return [rate for rate in executor.map(run_benchmark, cores) if rate is not None]


def _measure_link_rate(station: LocalStation) -> float:
    """Returns the bytes per second of a TCP stream from a device's namespace to a coordinator's."""
    receiver, sender = station.coordinators[0].entry, station.devices[0].entry

    def run_probe(namespace: str, role: str) -> str:
        probe_path = Path(__file__).with_name("link_probe.py")
        command = (sys.executable, probe_path, role, receiver["address"])
        return run_command("ip", "netns", "exec", namespace, *command)

    with ThreadPoolExecutor(1) as executor:
        executor.submit(run_probe, receiver["namespace"], "receive")
        return float(run_probe(sender["namespace"], "send"))
