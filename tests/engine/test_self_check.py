"""Bit flips in the code of real coordinator processes, and in their program file."""

import os
import shutil
import signal
import struct
import subprocess
from pathlib import Path

import pytest

from api_support import call_api
from load_tool.bit_flips import flip_text_bits
from load_tool.processes import wait_until
from load_tool.station import get_binary_path, start_station
from station_checks import run_checked_traffic

SINE_COEFFICIENT = 0x2956329D  # Of the polynomial that RoPE uses.


def flip_sine_coefficient(pid):
    """Flips a bit in each copy of SINE_COEFFICIENT in the program's code in process `pid`."""
    coefficient = struct.pack("<I", SINE_COEFFICIENT)
    program = os.readlink(f"/proc/{pid}/exe")
    mappings = [line.split() for line in Path(f"/proc/{pid}/maps").read_text().splitlines()]
    address_range = next(row[0] for row in mappings if "x" in row[1] and row[-1] == program)
    start_address, end_address = (int(field, 16) for field in address_range.split("-"))
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        code = os.pread(memory.fileno(), end_address - start_address, start_address)
        offset = code.index(coefficient)
        while offset >= 0:
            os.pwrite(memory.fileno(), bytes([coefficient[3] ^ 1]), start_address + offset + 3)
            offset = code.find(coefficient, offset + 1)


def fetch_status(station):
    return station.replicas[2].fetch_json("/v1/status")


@pytest.mark.skipif(os.uname().machine != "x86_64", reason="arm64 splits the constant")
def test_coordinator_with_damaged_code_restarts_and_changes_no_token(launch_station):
    station = launch_station()
    with run_checked_traffic(station, prompt_tokens=300, max_tokens=7000) as traffic:
        damaged_id = wait_until(
            lambda: [
                coordinator["id"]
                for coordinator in fetch_status(station)["coordinators"][:2]
                if coordinator["owned_requests"] > 0
            ],
            "coordinator 0 or 1 owns a request",
        )[0]
        flip_sine_coefficient(station.coordinators[damaged_id].process.pid)
        status = wait_until(
            lambda: "restarted after a failed self-check" in str(s := fetch_status(station)) and s,
            "the coordinator has restarted",
        )
        assert status["health"] == "degraded"
        assert status["coordinators"][damaged_id]["self_check_failures"] == 1
        metrics = station.replicas[2].fetch_metrics()
        assert metrics[f'codedlm_self_check_failures_total{{node="coordinator-{damaged_id}"}}'] == 1
        traffic.wait_for_tokens()
    assert station.fetch_excluded_devices() == []


def test_coordinator_does_not_start_from_a_damaged_program_file(launch_station, tmp_path):
    station = launch_station()
    node = station.coordinators[0]
    station.kill_nodes([node], with_store_members=True)
    program = tmp_path / "codedlm"
    shutil.copy(get_binary_path(), program)
    subprocess.run(["strip", program], check=True)  # As in a package.
    intact_bytes = program.read_bytes()
    program.write_bytes(intact_bytes.replace(b"Run one coordinator", b"Run one coordinatos"))
    node.entry["command"][0] = str(program)
    for _ in range(2):
        result = subprocess.run(node.entry["command"], capture_output=True, text=True, timeout=120)
        assert result.returncode == 1
        assert "failed self-check: the program file has the digest" in result.stderr

    program.write_bytes(intact_bytes)
    station.start_node(node)
    wait_until(
        lambda: fetch_status(station)["coordinators"][0]["state"] == "impaired",
        "the coordinator runs again",
    )
    assert fetch_status(station)["coordinators"][0]["self_check_failures"] == 1


def test_coordinator_with_a_damaged_chat_template_ends_and_encodes_no_prompt(tiny_model, tmp_path):
    layout = ("--coordinators", "1", "--devices", "4", "-k", "2", "-f", "1")
    with start_station(tiny_model, tmp_path / "station", layout) as station:
        node, replica = station.coordinators[0], station.replicas[0]
        node.process.send_signal(signal.SIGSTOP)
        wait_until(node.process.is_paused, "the coordinator has stopped")
        assert flip_text_bits(node.process, b"assistant: ") > 0
        node.process.send_signal(signal.SIGCONT)
        body = {"messages": [{"role": "user", "content": "Hello"}], "max_tokens": 1}
        with pytest.raises(OSError):
            call_api(replica, "POST", "/v1/chat/completions", body)
        wait_until(
            lambda: any(
                "are_codec_copies_equal" in path.read_text(errors="replace")
                for path in station.directory.rglob("*.log")
            ),
            "the log names the failed comparison",
        )
