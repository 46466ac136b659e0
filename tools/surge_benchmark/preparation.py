"""Creates the directory of a run: the model, the cooperative, its stations and the plan."""

import csv
import json
from pathlib import Path

from load_tool.errors import LoadToolError
from load_tool.station import get_binary_path, run_command
from surge_benchmark.plan import (
    Plan,
    Settings,
    draw_prefixes,
    draw_questions,
    format_station_name,
    write_plan,
)

COORDINATOR_COUNT = 3
STATION_LAYOUT = ("--devices", 1, "-k", 1, "-f", 0)
BASELINE_VERSION = "0.4.0"  # It accepts that layout without an option.
API_CHAIN_FILE_NAME = "api-chain.pem"
PORT_KEYS = ("api", "device", "control", "cache", "etcd_client", "etcd_peer", "fleet")


def get_api_port(settings: Settings, coordinator_id: int) -> int:
    """The coordinator's other ports follow it, in the order of PORT_KEYS."""
    return settings.first_port + 10 * coordinator_id


def generate_model(output_directory: Path) -> None:
    command = (get_binary_path(), "model", "generate", "--preset", "tiny", "--seed", 1)
    run_command(*command, "--output", output_directory)


def _format_coordinator_tables(host: str, settings: Settings) -> str:
    lines = []
    for coordinator_id in range(COORDINATOR_COUNT):
        lines += ["[[coordinators]]", f"host = {json.dumps(host)}"]
        first_port = get_api_port(settings, coordinator_id)
        lines += [f"{key}_port = {first_port + index}" for index, key in enumerate(PORT_KEYS)]
    return "\n".join(lines) + "\n"


def _create_station(directory: Path, station_index: int, host: str, settings: Settings) -> None:
    """`init` gives all coordinators the same ports, so it gets other hosts at first."""
    initial_hosts = ",".join(f"172.31.{station_index}.{n + 1}" for n in range(COORDINATOR_COUNT))
    command = ["init", "--directory", directory, "--coordinator", initial_hosts, *STATION_LAYOUT]
    for option in ("data_directory=data", "thread_count=1"):
        command += ["--coordinator-option", option, "--device-option", option]
    for option in (
        "model_directory=../../model",
        "link_mbit_per_s=0",
        f"https_certificate_file={API_CHAIN_FILE_NAME}",
        "https_key_file=key.pem",
        f"shared_prefixes={json.dumps(draw_prefixes(settings))}",
    ):
        command += ["--coordinator-option", option]
    if run_command(get_binary_path(), "--version").split()[-1] != BASELINE_VERSION:
        command.append("--allow-unsafe-layout")
    run_command(get_binary_path(), *command)
    spec_path = directory / "station.toml"
    options_text = spec_path.read_text().partition("[[coordinators]]")[0]
    spec_path.write_text(options_text + _format_coordinator_tables(host, settings))
    run_command(get_binary_path(), "enroll", "--directory", directory)
    # With the chain under its usual name, each coordinator would listen for boards on one port.
    for path in list(directory.glob("coordinator-*/https-chain.pem")):
        path.rename(path.with_name(API_CHAIN_FILE_NAME))


def _create_keys(cooperative: Path, key_count: int) -> list[str]:
    """No station exists yet, so the command contacts none."""
    names = "".join(f"Member {index}\n" for index in range(key_count))
    command = ("key", "import", "/dev/stdin", "--lines", "2-", "--cooperative", cooperative)
    output = run_command(get_binary_path(), *command, input_text="Name\n" + names)
    return [row["key"] for row in csv.DictReader(output.splitlines())]


def prepare_run(directory: Path, hosts: list[str], settings: Settings) -> Plan:
    if len(hosts) < 2 or not 1 <= settings.busy_question_count <= settings.question_count:
        raise LoadToolError(
            f"expected at least 2 hosts and 1 to {settings.question_count} questions at the busy "
            f"station, but got {len(hosts)} and {settings.busy_question_count}"
        )
    if directory.exists():
        raise LoadToolError(f"{directory} exists; each run needs a new directory")
    directory.mkdir(parents=True)
    generate_model(directory / "model")
    cooperative = directory / "cooperative"
    run_command(get_binary_path(), "cooperative", "init", "--directory", cooperative)
    api_keys = _create_keys(cooperative, settings.question_count)
    for index, host in enumerate(hosts):
        station_directory = cooperative / "stations" / format_station_name(index)
        _create_station(station_directory, index, host, settings)
    # A station's registry lists only the earlier ones, and nothing runs `cooperative sync`.
    for path in cooperative.glob("stations/*/coordinator-*/registry"):
        path.write_bytes((cooperative / "registry").read_bytes())
    plan = Plan(settings, hosts, draw_questions(settings, len(hosts), api_keys))
    write_plan(plan, directory)
    return plan
