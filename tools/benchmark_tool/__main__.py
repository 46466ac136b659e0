"""Measures the speed of a local station, for one or more sets of `codedlm up` arguments.

Prints one line per measure and variant, and then compares every answer with the reference.
`scripts/benchmark emulate --help` lists the further arguments that a variant can have.
`scripts/benchmark board` measures a real board.
"""

import argparse
import shlex
import signal
import sys
import tempfile
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path

from benchmark_tool import rooflines
from benchmark_tool.board import measure_board
from benchmark_tool.emulation import SLOW_CORE_COUNT, add_emulation_arguments, emulate_hardware
from benchmark_tool.measures import MEASURES
from benchmark_tool.station_driver import StationDriver, TrafficOptions
from load_tool import generators
from load_tool.checker import check_station_events, find_violations
from load_tool.errors import LoadToolError
from load_tool.history import RunHistory
from load_tool.station import LocalStation, start_station


def parse_measure(text: str) -> tuple[str, int | None]:
    """Splits NAME or NAME:REQUEST_COUNT."""
    name, separator, count = text.partition(":")
    if name not in MEASURES or (separator and not (count.isdecimal() and int(count) > 0)):
        raise argparse.ArgumentTypeError(
            f"{text!r} is not NAME or NAME:REQUEST_COUNT; the names are {', '.join(MEASURES)}"
        )
    return name, int(count) if separator else None


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/benchmark", description=__doc__)
    parser.add_argument("--model", type=Path, required=True, help="the model directory")
    parser.add_argument("--directory", type=Path, help="keep the station, with its shards, here")
    parser.add_argument("--preset", choices=generators.STALL_RANGE_MS_BY_PRESET, default="13b")
    parser.add_argument(
        "--measures",
        nargs="+",
        type=parse_measure,
        default=[(name, None) for name in ("decode", "single", "prefill")],
        metavar="NAME[:REQUEST_COUNT]",
        help=", ".join(MEASURES),
    )
    parser.add_argument("--tokens", type=int, default=64, help="tokens per answer")
    parser.add_argument(
        "--prompt-scale",
        type=float,
        default=1,
        help="multiplies the prompt lengths of peak and long-prompt",
    )
    parser.add_argument(
        "--window-s",
        type=float,
        default=45,
        help="limits the long prefill of interference, and precedes that of long-prompt",
    )
    parser.add_argument("--seed", type=int, default=1, help="chooses the faults and prompt lengths")
    parser.add_argument("--no-faults", action="store_true", help="no liars, stalls or reboot")
    parser.add_argument(
        "--variant", action="append", metavar="UP_ARGUMENTS", help="repeatable; one quoted string"
    )
    return parser.parse_args()


def measure_variant(variant: str, arguments: argparse.Namespace) -> list[RunHistory]:
    options = TrafficOptions(
        preset=arguments.preset,
        seed=arguments.seed,
        answer_token_count=arguments.tokens,
        prompt_scale=arguments.prompt_scale,
        window_s=arguments.window_s,
        has_faults=not arguments.no_faults,
    )
    parser = argparse.ArgumentParser(prog="scripts/benchmark --variant", allow_abbrev=False)
    add_emulation_arguments(parser)
    emulation, up_arguments = parser.parse_known_args(["--faulty-devices", *shlex.split(variant)])
    if emulation.slow_cores:
        up_arguments[:0] = ["--coordinator-option", f"thread_count={SLOW_CORE_COUNT}"]
    if "--pin-cores" not in up_arguments:
        up_arguments.append("--pin-cores")
    with ExitStack() as stack:
        directory = arguments.directory or Path(
            stack.enter_context(tempfile.TemporaryDirectory(prefix="codedlm-"))
        )
        station = stack.enter_context(start_station(arguments.model, directory, up_arguments))
        stack.enter_context(emulate_hardware(station, emulation))
        driver = StationDriver(station, options)
        for name, request_count in arguments.measures:
            measure, default_request_count = MEASURES[name]
            label = name if request_count is None else f"{name}:{request_count}"
            print(f"{label}: {measure(driver, request_count or default_request_count)}", flush=True)
    return driver.histories


def check_histories(histories: list[RunHistory], model_directory: Path) -> list[str]:
    """Returns the violations, with refusals among them. Runs the reference once for all answers."""
    total = RunHistory("benchmark")
    violations = []
    for run_index, history in enumerate(histories):
        for client in history.clients:
            client.id = f"{run_index}:{client.id}"
            if client.outcome == "refused":
                violations.append(f"{client.id}: refused")
        total.clients += history.clients
        violations += check_station_events(history)
    return violations + find_violations(total, model_directory)


def run_measures() -> int:
    arguments = parse_arguments()
    histories = []
    for variant in arguments.variant or [""]:
        print(f"[{variant}]", flush=True)
        histories += measure_variant(variant, arguments)
    violations = check_histories(histories, arguments.model)
    verdict = "\n".join(violations) or "every answer equals the reference"
    print(f"{verdict}; {rooflines.describe_processor()}")
    return 1 if violations else 0


def run_emulation() -> int:
    parser = argparse.ArgumentParser(
        prog="scripts/benchmark emulate",
        description="Emulates hardware for a running `codedlm up --pin-cores`, until interrupted.",
    )
    parser.add_argument("--directory", type=Path, required=True, help="the station's directory")
    add_emulation_arguments(parser)
    arguments = parser.parse_args(sys.argv[2:])
    station = LocalStation(arguments.directory / "cluster.json")
    with emulate_hardware(station, arguments), suppress(KeyboardInterrupt):
        print("ready", flush=True)
        signal.pause()
    return 0


def main() -> int:
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Stops a started station.
    subcommands: dict[str, Callable[[], int]] = {
        "emulate": run_emulation,
        "board": lambda: measure_board(sys.argv[2:]),
    }
    try:
        return subcommands.get("".join(sys.argv[1:2]), run_measures)()
    except (LoadToolError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 2


if __name__ == "__main__":
    sys.exit(main())
