"""Measures the speed of a local station, for one or more sets of `codedlm up` arguments.

Prints one line per measure and variant, and then compares every answer with the reference.
`scripts/benchmark emulate --help` lists the further arguments that a variant can have.
`scripts/benchmark check` compares the answers that --histories saved.
`scripts/benchmark board` measures a real board.
"""

import argparse
import math
import os
import shlex
import shutil
import signal
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path

from benchmark_tool import rooflines
from benchmark_tool.audits import make_audit_options
from benchmark_tool.board import measure_board
from benchmark_tool.emulation import add_emulation_arguments, emulate_hardware, make_thread_options
from benchmark_tool.kept_station import reset_station
from benchmark_tool.measures import MEASURES, PEAK_MEASURE_NAMES
from benchmark_tool.model_shape import make_memory_options
from benchmark_tool.station_driver import (
    STALL_MODES,
    StationDriver,
    TrafficOptions,
    draw_shared_prefixes,
)
from benchmark_tool.timed_stalls import DEFAULT_STALLS_PER_S
from load_tool import generators
from load_tool.checker import check_outcomes, check_station_events, find_violations
from load_tool.errors import LoadToolError
from load_tool.history import RunHistory, load_history, save_history
from load_tool.station import LocalStation, start_station
from load_tool.users import format_shared_prefixes_option

STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM)


def parse_measure(text: str) -> tuple[str, int | None]:
    """Splits NAME or NAME:REQUEST_COUNT."""
    name, separator, count = text.partition(":")
    if name not in MEASURES or (separator and not (count.isdecimal() and int(count) > 0)):
        raise argparse.ArgumentTypeError(
            f"{text!r} is not NAME or NAME:REQUEST_COUNT; the names are {', '.join(MEASURES)}"
        )
    return name, int(count) if separator else None


def parse_rate(text: str) -> float:
    if not 0 < float(text) < math.inf:
        raise argparse.ArgumentTypeError(f"{text!r} is not a positive number")
    return float(text)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/benchmark", description=__doc__)
    parser.add_argument("--model", type=Path, required=True, help="the model directory")
    parser.add_argument("--directory", type=Path, help="keep the station's shards and logs here")
    parser.add_argument(
        "--histories",
        type=Path,
        metavar="DIRECTORY",
        help="save the answers here for `scripts/benchmark check`, and do not run the reference",
    )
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
        "--settling-tokens",
        type=int,
        default=400,
        help="untimed answer tokens of sessions, during which a new owner fetches the context",
    )
    parser.add_argument(
        "--prompt-scale",
        type=float,
        default=1,
        help="multiplies the prompt lengths of peak, context, long-prompt and the long sessions",
    )
    parser.add_argument(
        "--window-s",
        type=float,
        default=45,
        help="limits the long prefill of interference, and precedes that of long-prompt",
    )
    parser.add_argument("--seed", type=int, default=1, help="chooses the faults and prompt lengths")
    parser.add_argument("--no-faults", action="store_true", help="no liars, stalls or reboot")
    parser.add_argument("--no-liars", action="store_true", help="only the stalls and the reboot")
    parser.add_argument(
        "--stalls",
        choices=STALL_MODES,
        default="per-round",
        help="a device stalls in 1 round of 1,000, at --stalls-per-s, or never",
    )
    parser.add_argument(
        "--stalls-per-s",
        type=parse_rate,
        default=DEFAULT_STALLS_PER_S,
        metavar="RATE",
        help="of each device, for --stalls per-second",
    )
    parser.add_argument(
        "--scale-memory",
        action="store_true",
        help="for a model with fewer layers than --preset: reduces the cache memory in proportion",
    )
    parser.add_argument(
        "--sharing",
        choices=generators.SHARING_MODES,
        default="listed",
        help="of peak: a key per conversation with or without shared_prefixes, or one key",
    )
    parser.add_argument(
        "--variant", action="append", metavar="UP_ARGUMENTS", help="repeatable; one quoted string"
    )
    return parser.parse_args()


def measure_variant(variant: str, arguments: argparse.Namespace) -> list[RunHistory]:
    options = TrafficOptions(
        preset=arguments.preset,
        seed=arguments.seed,
        answer_token_count=arguments.tokens,
        settling_token_count=arguments.settling_tokens,
        prompt_scale=arguments.prompt_scale,
        window_s=arguments.window_s,
        has_faults=not arguments.no_faults,
        has_liars=not arguments.no_liars,
        sharing=arguments.sharing,
        stalls=arguments.stalls,
        stalls_per_s=arguments.stalls_per_s,
    )
    parser = argparse.ArgumentParser(prog="scripts/benchmark --variant", allow_abbrev=False)
    add_emulation_arguments(parser)
    emulation, up_arguments = parser.parse_known_args(["--faulty-devices", *shlex.split(variant)])
    up_arguments[:0] = make_thread_options(emulation) + make_audit_options()
    if arguments.scale_memory:
        up_arguments[:0] = make_memory_options(arguments.model, arguments.preset, up_arguments)
    if "--pin-cores" not in up_arguments:
        up_arguments.append("--pin-cores")
    runs_peak = any(name in PEAK_MEASURE_NAMES for name, _ in arguments.measures)
    if shared_prefixes := draw_shared_prefixes(options) if runs_peak else []:
        up_arguments[:0] = ["--coordinator-option", format_shared_prefixes_option(shared_prefixes)]
    with ExitStack() as stack:
        directory = arguments.directory or Path(
            stack.enter_context(tempfile.TemporaryDirectory(prefix="codedlm-"))
        )
        reset_station(directory)
        station = stack.enter_context(start_station(arguments.model, directory, up_arguments))
        slow_nodes = stack.enter_context(emulate_hardware(station, emulation))
        driver = StationDriver(station, options, shared_prefixes, slow_nodes)
        if arguments.histories:
            stack.callback(save_histories, driver, arguments.histories)
        for name, request_count in arguments.measures:
            measure, default_request_count = MEASURES[name]
            label = name if request_count is None else f"{name}:{request_count}"
            print(f"{label}: {measure(driver, request_count or default_request_count)}", flush=True)
    return driver.histories


def save_histories(driver: StationDriver, directory: Path) -> None:
    """Also saves the logs of the coordinators and of etcd, which explain a pause."""
    log_directory = directory / "logs" / f"{time.time():.3f}"
    log_directory.mkdir(parents=True)
    for history in driver.histories:
        save_history(history, directory / f"{history.start_unix_s:.3f}.json")
    for node in driver.station.coordinators:
        for path in (Path(node.entry["log_file"]), *node.data_directory.glob("store/etcd.log")):
            shutil.copy(path, log_directory / f"coordinator-{node.id}-{path.name}")


def check_histories(histories: list[RunHistory], model_directory: Path | None) -> int:
    """Prints the violations, with refusals among them, and returns the exit code.

    Runs the reference once for all answers, unless `model_directory` is None.
    """
    total = RunHistory("benchmark")
    violations = []
    for run_index, history in enumerate(histories):
        for client in history.clients:
            client.id = f"{run_index}:{client.id}"
            if client.outcome == "refused":
                violations.append(f"{client.id}: refused")
        total.clients += history.clients
        violations += check_station_events(history)
    if model_directory is None:
        violations += check_outcomes(total.clients)
        verdict = "the answers are not yet compared with the reference"
    else:
        violations += find_violations(total, model_directory)
        verdict = "every answer equals the reference"
    print("\n".join(violations) or verdict)
    return 1 if violations else 0


def run_measures() -> int:
    arguments = parse_arguments()
    instruction_set = os.environ.get("CODEDLM_INSTRUCTION_SET", "best instruction set")
    print(f"{rooflines.describe_processor()}, {instruction_set}")
    histories = []
    for variant in arguments.variant or [""]:
        print(f"[{variant}]", flush=True)
        histories += measure_variant(variant, arguments)
    return check_histories(histories, None if arguments.histories else arguments.model)


def check_saved_histories() -> int:
    parser = argparse.ArgumentParser(prog="scripts/benchmark check")
    parser.add_argument("--model", type=Path, required=True, help="the model directory")
    parser.add_argument("histories", type=Path, nargs="+", help="files that --histories saved")
    arguments = parser.parse_args(sys.argv[2:])
    return check_histories([load_history(path) for path in arguments.histories], arguments.model)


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


def interrupt_once(*_: object) -> None:
    """`timeout` sends its signal twice, and the second would interrupt the cleanup."""
    for signal_number in STOP_SIGNALS:
        signal.signal(signal_number, lambda *_: None)
    raise KeyboardInterrupt


def main() -> int:
    for signal_number in STOP_SIGNALS:
        signal.signal(signal_number, interrupt_once)  # Stops a started station.
    subcommands: dict[str, Callable[[], int]] = {
        "check": check_saved_histories,
        "emulate": run_emulation,
        "board": lambda: measure_board(sys.argv[2:]),
    }
    try:
        return subcommands.get("".join(sys.argv[1:2]), run_measures)()
    except (LoadToolError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 2
    except KeyboardInterrupt:
        return 130


if __name__ == "__main__":
    sys.exit(main())
