"""Measures this board, and predicts the speed of a station of such boards.

Other arguments go to `codedlm plan`, such as `--boards 14` or `--model DIRECTORY`. The default
model is the `13b` preset at 5 bits. Stop the board's node first.
"""

import argparse
import math
import os
import re
import subprocess
from collections.abc import Sequence
from pathlib import Path

from benchmark_tool import link_probe, rooflines
from load_tool.station import get_binary_path, run_command

GIGABIT_BYTES_PER_S = 117e6
# An owner's part of 25 requests.
BATCH_SIZE = 8
CIPHER_NAMES = ("aes-128-gcm", "chacha20-poly1305")


def parse_arguments(words: Sequence[str]) -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(
        prog="scripts/benchmark board", description=__doc__, allow_abbrev=False
    )
    link = parser.add_mutually_exclusive_group()
    link.add_argument("--peer", metavar="ADDRESS", help="measure the link to a listening board")
    link.add_argument(
        "--listen", metavar="ADDRESS", help="only wait on this address of the board for one --peer"
    )
    arguments, plan_arguments = parser.parse_known_args(words)
    if not any(word.startswith(("--model", "--preset", "--config")) for word in plan_arguments):
        plan_arguments.append("--preset=13b")
        if not any(word.startswith("--weight-bits") for word in plan_arguments):
            plan_arguments.append("--weight-bits=5")
    return arguments, plan_arguments


def measure_cipher_rate(name: str) -> float:
    """Returns the bytes per second of one core, for full TLS records."""
    output = run_command("openssl", "speed", "-mr", "-seconds", 1, "-bytes", 16384, "-evp", name)
    return float(re.findall(r"^\+F:.*:([\d.]+)$", output, re.MULTILINE)[0])


def compute_limits(plan_arguments: Sequence[object]) -> dict[str, float]:
    """Returns the limits in tokens/s that `codedlm plan` prints for multicast."""
    line = run_command(get_binary_path(), "plan", *plan_arguments).splitlines()[-1]
    limits = re.findall(r"(device compute|device memory|replies) ([\d.]+)", line)
    limits += re.findall(r"(requests) .* ([\d.]+) by multicast", line)
    return {name: float(value) for name, value in limits}


def predict_token_rate(limits: dict[str, float]) -> float:
    """The stages overlap only in part, so their times add like the components of a vector."""
    return 1 / math.hypot(*(1 / limit for limit in limits.values())) if all(limits.values()) else 0


def measure_board(words: Sequence[str]) -> int:
    arguments, plan_arguments = parse_arguments(words)
    if arguments.listen:
        print(
            f"On another board, run: scripts/benchmark board --peer {arguments.listen}", flush=True
        )
        link_probe.receive_stream(arguments.listen, accept_timeout_s=None)
        return 0
    if not rooflines.KERNEL_BENCHMARK_PATH.exists():
        build_script = Path(__file__).resolve().parents[2] / "scripts/build"
        if subprocess.run([build_script, "kernels_benchmark"]).returncode != 0:
            return 2
    compute_limits(plan_arguments)  # Reports a wrong argument before the measurements.

    cores = sorted(os.sched_getaffinity(0))
    print(f"{rooflines.describe_processor()}, {len(cores)} cores")
    link_rate = link_probe.send_stream(arguments.peer) if arguments.peer else GIGABIT_BYTES_PER_S
    link_note = "" if arguments.peer else " (assumed; --peer measures it)"
    print(f"link: {link_rate / 1e6:.0f} MB/s{link_note}")
    kernel_rates = [
        rooflines.measure_total_rate(cores, rooflines.get_kernel_name(bits, BATCH_SIZE), "MAC")
        for bits in rooflines.WEIGHT_BIT_COUNTS
    ]
    plain_rate, parity_rate = kernel_rates
    print(
        f"kernel: {plain_rate / 1e9:.0f} GMAC/s on data shards, {parity_rate / 1e9:.0f} on parity"
    )
    memory_rate = rooflines.measure_total_rate(cores, rooflines.MEMORY_BENCHMARK_NAME, "bytes")
    print(f"memory: {memory_rate / 1e9:.1f} GB/s")
    cipher_rates = {name: measure_cipher_rate(name) for name in CIPHER_NAMES}
    cipher_texts = (f"{name} {rate / 1e6:.0f} MB/s" for name, rate in cipher_rates.items())
    print(f"cipher, one core: {', '.join(cipher_texts)}")

    limits = compute_limits(
        [
            *plan_arguments,
            f"--multiply-adds-per-second={2 / (1 / plain_rate + 1 / parity_rate)}",
            f"--memory-bytes-per-second={memory_rate}",
            f"--link-bytes-per-second={min(link_rate, max(cipher_rates.values()))}",
        ]
    )
    print("limits in tokens/s: " + ", ".join(f"{name} {rate:.0f}" for name, rate in limits.items()))
    print(f"predicted: {predict_token_rate(limits):.0f} tokens/s while decoding short contexts")
    return 0
