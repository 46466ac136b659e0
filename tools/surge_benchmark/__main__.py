"""Measures a surge of questions at a cooperative; see docs/development/surge.md."""

import argparse
import dataclasses
import signal
import sys
from pathlib import Path
from typing import Any, TypeVar

from load_tool.errors import LoadToolError
from surge_benchmark.calibration import BATCH_SIZE, calibrate_throttle
from surge_benchmark.plan import Settings
from surge_benchmark.preparation import prepare_run
from surge_benchmark.rehearsal import NetworkSettings, list_hosts, rehearse_run
from surge_benchmark.report import report_run
from surge_benchmark.station_run import StationRun

T = TypeVar("T", Settings, NetworkSettings)


def add_field_options(parser: argparse.ArgumentParser, settings_type: type[T]) -> None:
    for field in dataclasses.fields(settings_type):
        option = "--" + field.name.replace("_", "-")
        value_type: Any = field.type
        parser.add_argument(option, type=value_type, default=field.default, help="%(default)s")


def read_field_options(arguments: argparse.Namespace, settings_type: type[T]) -> T:
    names = [field.name for field in dataclasses.fields(settings_type)]
    return settings_type(**{name: getattr(arguments, name) for name in names})


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/surge", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    calibrate = commands.add_parser("calibrate", help="find the throttle for a station's speed")
    calibrate.add_argument("--single-tokens-per-s", type=float, required=True)
    calibrate.add_argument(
        "--batch-tokens-per-s", type=float, required=True, help=f"of {BATCH_SIZE} answers together"
    )
    prepare = commands.add_parser("prepare", help="create the directory of a run")
    prepare.add_argument("--hosts", required=True, help="private IPv4 addresses, comma-separated")
    station = commands.add_parser("station", help="run one station and its users on this host")
    station.add_argument("--index", type=int, required=True, help="of this host in --hosts")
    station.add_argument("--start-time", type=float, required=True, help="Unix time of the surge")
    station.add_argument("--data-directory", type=Path, required=True)
    station.add_argument("--output-directory", type=Path, required=True)
    report = commands.add_parser("report", help="check all results, and print the figures")
    report.add_argument("--results", type=Path, required=True, help="is searched recursively")
    rehearse = commands.add_parser("rehearse", help="prepare, run and report on this machine")
    rehearse.add_argument("--stations", type=int, default=4)
    rehearse.add_argument("--start-delay-s", type=float, default=45, help="for the stations' start")
    add_field_options(rehearse, NetworkSettings)
    for command in (prepare, rehearse):
        add_field_options(command, Settings)
    for command in (prepare, station, report, rehearse):
        command.add_argument("--directory", type=Path, required=True, help="of the run")
    return parser.parse_args()


def run_subcommand(arguments: argparse.Namespace) -> bool:
    if arguments.command == "calibrate":
        print(calibrate_throttle(arguments.single_tokens_per_s, arguments.batch_tokens_per_s))
        return True
    directory = arguments.directory.resolve()
    if arguments.command == "prepare":
        prepare_run(directory, arguments.hosts.split(","), read_field_options(arguments, Settings))
        return True
    if arguments.command == "station":
        directories = (arguments.data_directory, arguments.output_directory)
        StationRun(directory, arguments.index, *directories).run_plan(arguments.start_time)
        return True
    if arguments.command == "report":
        return report_run(directory, arguments.results)
    prepare_run(directory, list_hosts(arguments.stations), read_field_options(arguments, Settings))
    network = read_field_options(arguments, NetworkSettings)
    print(network, flush=True)
    return report_run(directory, rehearse_run(directory, network, arguments.start_delay_s))


def main() -> int:
    # SystemExit unwinds the context managers, which stop the nodes.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(128 + signal.SIGTERM))
    try:
        return 0 if run_subcommand(parse_arguments()) else 1
    except LoadToolError as error:
        print(f"error: {error}", file=sys.stderr)
        return 2


if __name__ == "__main__":
    sys.exit(main())
