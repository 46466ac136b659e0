"""Estimates the time of benchmarks on one core of a Raspberry Pi 5. scripts/arm-cost runs this."""

import argparse
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from arm_cost.station_estimate import STEPS, estimate_station
from arm_cost.step_cost import measure_step
from load_tool.errors import LoadToolError

MAX_PROCESS_COUNT = 4


def print_step_costs(steps: dict[str, str], arguments: argparse.Namespace) -> dict[str, float]:
    """Returns the estimated seconds of each step."""
    width = max(map(len, steps))
    print(f"{'step':<{width}}  native us  A76 us  instructions  per cycle")
    measure = partial(measure_step, arm_build=arguments.arm_build, sysroot=arguments.sysroot)
    times_s = {}
    with ThreadPoolExecutor(MAX_PROCESS_COUNT) as executor:
        for name, cost in zip(steps, executor.map(measure, steps.values()), strict=True):
            times_s[name] = cost.estimated_s
            print(
                f"{name:<{width}}{1e6 * cost.native_s:11.1f}{1e6 * cost.estimated_s:8.1f}"
                f"{cost.instruction_count:14.0f}{cost.instruction_count / cost.cycle_count:11.1f}",
                flush=True,
            )
    return times_s


def print_station_estimates(step_times_s: dict[str, float]) -> None:
    print("\nEstimated tokens/s of 13b at 5 bits on 14 Raspberry Pi 5")
    for answer_count in (25, 1):
        for position_count in (930, 4000):
            estimate = estimate_station(step_times_s, answer_count, position_count)
            limits = ", ".join(f"{name} {rate:.0f}" for name, rate in estimate.limits.items())
            print(
                f"{answer_count} x {position_count} positions: {estimate.serial_rate:.1f} without "
                f"overlap, {estimate.overlapped_rate:.1f} with it\n  limits: {limits}"
            )


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/arm-cost", description=__doc__)
    parser.add_argument("--arm-build", type=Path, required=True, help="the arm64 build directory")
    parser.add_argument("--sysroot", type=Path, required=True, help="its libraries")
    parser.add_argument("steps", nargs="*", metavar="PROGRAM:BENCHMARK", help="default: a layer's")
    arguments = parser.parse_args()
    try:
        times_s = print_step_costs({step: step for step in arguments.steps} or STEPS, arguments)
        if not arguments.steps:
            print_station_estimates(times_s)
    except (LoadToolError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 2
    return 0


if __name__ == "__main__":
    sys.exit(main())
