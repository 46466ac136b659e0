"""The main job, and the commands that a newcomer runs."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from load_tool.generators import add_leader_failure, generate_peak_workload
from load_tool.station import run_command
from load_tool.users import format_shared_prefixes_option
from load_tool.workload import parse_workload
from station_checks import run_checked_workload

REPOSITORY = Path(__file__).parents[2]


@pytest.mark.main_job
@pytest.mark.timeout(3600)
def test_peak_on_small_survives_liars_and_a_leader_kill(launch_station, small_model):
    document = generate_peak_workload(seed=1, preset="small")
    add_leader_failure(document, kill_fraction=0.4)
    option = format_shared_prefixes_option(parse_workload(document).prefixes.values())
    station = launch_station("--faulty-devices", "--coordinator-option", option, model=small_model)

    history = run_checked_workload(station, document, timeout_s=3000)

    assert [client.outcome for client in history.clients] == ["completed"] * 100
    assert len(history.liars) == 2
    assert history.excluded_devices == history.liars
    resumed_clients = [
        client
        for client in history.clients
        if sum("streaming from" in event.description for event in client.events) > 1
    ]
    assert resumed_clients
    assert max(usage.peak_resident_bytes for usage in history.processes.values()) < 3.5e9


def test_load_command_starts_a_station_and_checks_a_saved_history(tiny_model, tmp_path):
    load = REPOSITORY / "scripts/load"
    workload, history, summary = (tmp_path / f"{name}.json" for name in ("w", "history", "summary"))
    workload.write_text(
        run_command(load, "generate", "burst", "--preset", "tiny", "--seed", 2, "--max-tokens", 40)
    )
    run_command(
        *(load, "run", workload, "--model", tiny_model, "--history", history, "--pin-cores"),
        *("--summary", summary, "--", "--resident-cache-bytes", 1_000_000),
    )
    figures = json.loads(summary.read_text())
    assert (figures["outcomes"], figures["violations"]) == ({"completed": 25}, [])
    assert figures["bytes_per_computed_token"] > 0
    assert len(figures["processes"]) == 14 + 3 + 3
    assert "1,000 tokens equal" in run_command(load, "check", history, "--model", tiny_model)


def test_demonstration_catches_both_liars(tiny_model):
    output = subprocess.check_output(
        [sys.executable, REPOSITORY / "tools/demo.py", tiny_model],
        env=os.environ | {"PYTHONPATH": str(REPOSITORY / "tools")},
        text=True,
    )
    assert "Device 3 is excluded" in output
    assert "Device 11 is excluded" in output
    assert "tokens equal those of the single-machine reference" in output
