"""Usage: PYTHONPATH=tools python3 -m promise_check {record,check} --help

Exit code 0 means success, 1 a violated promise, and 2 that the command could not run.
"""

import argparse
import subprocess
import sys
from dataclasses import MISSING, fields
from pathlib import Path
from typing import Any

from promise_check.api_client import StationAddress
from promise_check.checks import find_violations
from promise_check.faults import InjectedFaults, read_faults
from promise_check.recorder import Timeouts, record_station
from promise_check.report import format_report, load_check_input
from promise_check.traffic import TrafficOptions


def add_dataclass_options(parser: argparse.ArgumentParser, options_class: Any) -> None:
    group = parser.add_argument_group(options_class.__name__, options_class.__doc__)
    for field in fields(options_class):
        is_required = field.default is MISSING
        group.add_argument(
            "--" + field.name.replace("_", "-"),
            type=field.type,
            required=is_required,
            default=field.default,
            help=None if is_required else f"default: {field.default}",
        )


def get_dataclass_options(arguments: argparse.Namespace, options_class: Any) -> Any:
    return options_class(*(getattr(arguments, field.name) for field in fields(options_class)))


def run_record_command(arguments: argparse.Namespace) -> int:
    api_key = arguments.api_key_file.read_text(encoding="utf-8-sig").strip()
    peer = None
    if arguments.peer_url:
        key_file = arguments.peer_api_key_file or arguments.api_key_file
        peer_key = key_file.read_text(encoding="utf-8-sig").strip()
        peer = StationAddress(arguments.peer_url, peer_key, arguments.ca_file)
    record_station(
        arguments.binary,
        StationAddress(arguments.url, api_key, arguments.ca_file, peer),
        get_dataclass_options(arguments, TrafficOptions),
        get_dataclass_options(arguments, Timeouts),
        arguments.directory,
    )
    return 0


def run_check_command(arguments: argparse.Namespace) -> int:
    faults = read_faults(arguments.faults) if arguments.faults else InjectedFaults()
    check_input = load_check_input(arguments.binary, arguments.model, arguments.directory, faults)
    violations = find_violations(check_input)
    print(format_report(check_input, violations))
    return 1 if violations else 0


def create_parser() -> argparse.ArgumentParser:
    common = argparse.ArgumentParser(add_help=False)
    common.add_argument("directory", type=Path, help="directory of the record and the evidence")
    common.add_argument("--binary", type=Path, required=True, help="path of codedlm")
    parser = argparse.ArgumentParser(prog="promise_check", description=__doc__)
    commands = parser.add_subparsers(required=True)

    record = commands.add_parser("record", parents=[common], help="send and record traffic")
    record.add_argument("--url", action="append", required=True, help="once per coordinator")
    record.add_argument("--api-key-file", type=Path, required=True, help="the administrator's key")
    record.add_argument("--ca-file", type=Path, help="the station's coordinator-ca.pem, for HTTPS")
    record.add_argument("--peer-url", action="append", help="continues answers of a dark station")
    record.add_argument("--peer-api-key-file", type=Path, help="default: --api-key-file")
    add_dataclass_options(record, TrafficOptions)
    add_dataclass_options(record, Timeouts)
    record.set_defaults(run_command=run_record_command)

    check = commands.add_parser("check", parents=[common], help="check a record offline")
    check.add_argument("--model", type=Path, required=True, help="the station's model directory")
    check.add_argument("--faults", type=Path, help="JSON file of the injected faults (faults.py)")
    check.set_defaults(run_command=run_check_command)
    return parser


if __name__ == "__main__":
    parsed_arguments = create_parser().parse_args()
    try:
        sys.exit(parsed_arguments.run_command(parsed_arguments))
    except (OSError, EOFError, ValueError, subprocess.CalledProcessError) as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(2)
