"""`--boards` of `codedlm plan`, `init` and `up`: the layout, its memory and its fault margin."""

import re
import subprocess
import tomllib

import pytest

from load_tool.errors import LoadToolError
from load_tool.processes import wait_until
from load_tool.runner import run_workload
from load_tool.station import get_binary_path, run_command
from load_tool.workload import parse_workload
from station_checks import make_requests, needs_root, run_checked_traffic, run_checked_workload

BOARD_MEMORY_BYTES = 3_820_000_000


def run_plan(preset, *arguments):
    return run_command(get_binary_path(), "plan", "--preset", preset, *arguments)


def initialize_station(directory, *arguments):
    return run_command(
        get_binary_path(),
        "init",
        "--directory",
        directory,
        "--coordinator",
        "127.0.0.1,127.0.0.2,127.0.0.3",
        *arguments,
    )


def read_config(directory, role, index):
    return tomllib.loads((directory / f"{role}-{index}" / f"{role}.toml").read_text())


@pytest.mark.parametrize(
    ("hosts", "max_faulty_count", "message"),
    [
        ("127.0.0.1", 2, "names 1 of the 3 hosts"),
        ("127.0.0.1,127.0.0.2", 2, "names 2 of the 3 hosts"),
        ("127.0.0.1,127.0.0.2,127.0.0.3", 0, "-f 0 tolerates no lying device"),
        ("127.0.0.1", 0, "names 1 of the 3 hosts.* -f 0"),
    ],
)
def test_init_requires_a_flag_for_a_layout_without_fault_tolerance(
    tmp_path, hosts, max_faulty_count, message
):
    directory = tmp_path / "station"
    command = (get_binary_path(), "init", "--directory", directory, "--coordinator", hosts)
    with pytest.raises(LoadToolError, match=f"{message}.*--allow-unsafe-layout"):
        run_command(*command, "-f", max_faulty_count)
    assert not directory.exists()
    run_command(*command, "-f", max_faulty_count, "--allow-unsafe-layout")
    assert read_config(directory, "coordinator", 0)["max_faulty_count"] == max_faulty_count
    run_command(get_binary_path(), "enroll", "--directory", directory)


def test_edit_of_station_toml_does_not_silently_remove_fault_tolerance(tmp_path):
    directory, hosts = tmp_path / "station", "127.0.0.1,127.0.0.2,127.0.0.3"
    run_command(get_binary_path(), "init", "--directory", directory, "--coordinator", hosts)
    spec_path = directory / "station.toml"
    spec_text = spec_path.read_text()
    command = (get_binary_path(), "enroll", "--directory", directory)
    spec_path.write_text(spec_text.rpartition("[[coordinators]]")[0])
    with pytest.raises(LoadToolError, match="voters would change from 3 to 1"):
        run_command(*command)
    spec_path.write_text(spec_text.replace("max_faulty_count = 2", "max_faulty_count = 0"))
    with pytest.raises(LoadToolError, match=r"from 2 to 0.*--allow-unsafe-layout"):
        run_command(*command)
    assert read_config(directory, "coordinator", 0)["max_faulty_count"] == 2
    run_command(*command, "--allow-unsafe-layout")
    assert read_config(directory, "coordinator", 0)["max_faulty_count"] == 0


def test_fourteen_boards_hold_25_long_sessions():
    plan = run_plan("13b")
    assert plan == run_plan("13b", "--boards", 14, "--weight-bits", 5)
    assert "3 coordinators and 11 devices, with k = 6 and f = 2" in plan
    assert "may be down: 1 while 2 others lie, and 3 otherwise" in plan
    assert "25 sessions of 4000 tokens: 25 run at once" in plan
    assert "25 run at once" in run_plan("14b", "--boards", 14, "-k", 7)


def test_seventeen_boards_get_the_default_code():
    assert "3 coordinators and 14 devices, with k = 8 and f = 2" in run_plan("13b", "--boards", 17)


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (("--boards", 2), "fewer than the 3 coordinators"),
        (("--boards", 8), "leaves 5 devices, but -f 2 with one spare device needs 6"),
        (("--boards", 14, "--devices", 10), "needs --devices from 11 to 14, not 10"),
        (("--boards", 14, "--devices", 15), "needs --devices from 11 to 14, not 15"),
        (("--boards", 14, "--board-memory-bytes", 4), "not in range"),
    ],
)
def test_impossible_layout_is_refused(arguments, expected_message):
    with pytest.raises(LoadToolError, match=expected_message):
        run_plan("13b", *arguments)


def test_init_divides_the_memory_of_each_board(tmp_path):
    initialize_station(tmp_path / "separate")
    coordinator = read_config(tmp_path / "separate", "coordinator", 0)
    device = read_config(tmp_path / "separate", "device", 10)
    assert (coordinator["device_count"], coordinator["data_shard_count"]) == (11, 6)
    assert coordinator["device_memory_bytes"] == device["memory_bytes"] == BOARD_MEMORY_BYTES

    report = initialize_station(tmp_path / "shared", "--boards", 14, "--devices", 14)
    assert "device-2 runs on the board of coordinator-2" in report
    coordinator = read_config(tmp_path / "shared", "coordinator", 0)
    device = read_config(tmp_path / "shared", "device", 0)
    assert coordinator["device_memory_bytes"] == device["memory_bytes"]
    assert coordinator["memory_bytes"] + device["memory_bytes"] == BOARD_MEMORY_BYTES


def test_coordinators_plan_with_a_lowered_device_memory(tmp_path):
    initialize_station(tmp_path, "--boards", 14, "--device-option", "memory_bytes=3e9")
    assert read_config(tmp_path, "coordinator", 0)["device_memory_bytes"] == 3_000_000_000


@pytest.mark.parametrize(("token_count", "has_warning"), [(8192, False), (8193, True)])
def test_plan_warns_about_a_request_beyond_the_context(token_count, has_warning):
    command = [get_binary_path(), "plan", "--preset", "tiny", "--tokens", str(token_count)]
    result = subprocess.run(command, capture_output=True, text=True, check=True)
    assert ("the model's context has 8192 tokens" in result.stderr) == has_warning


def test_station_admits_only_what_its_devices_really_hold(launch_station):
    """The coordinators are configured for devices of 3.5 GB, and these have room for few blocks."""
    layout = ("--devices", 4, "-k", 2, "-f", 1)
    plan = run_plan("tiny", *layout, "--weight-bits", 4, "--device-memory-bytes", 1_000_000_000)
    cache_megabytes = float(re.search(r"memory for cache shares +([\d.]+)", plan)[1])
    memory_bytes = round((1000 - cache_megabytes + 0.8) * 1e6)
    station = launch_station(*layout, "--device-option", f"memory_bytes={memory_bytes}")
    status = station.replicas[0].fetch_json("/v1/status")
    assert [device["memory_bytes"] for device in status["devices"]] == [memory_bytes] * 4
    history = run_checked_workload(station, {"requests": make_requests(9, prompt_tokens=600)})
    assert [client.outcome for client in history.clients] == ["completed"] * 9
    workload = parse_workload({"requests": make_requests(1, prompt_tokens=2000)})
    [client] = run_workload(workload, station).clients
    assert (client.outcome, client.request_id) == ("invalid", None)
    assert "the station's memory now allows one request" in client.error


def test_fourteen_boards_answer_with_two_liars_a_dead_device_and_a_dead_coordinator(launch_station):
    station = launch_station("--boards", 14, "--faulty-devices")
    assert len({node.entry["board"] for node in station.nodes}) == len(station.nodes) == 14
    with run_checked_traffic(station, max_tokens=100) as traffic:
        traffic.apply_fault("kill", "device:5")
        traffic.apply_fault("lie", "device:2,9", mode="off_by_one", seed=1)
        wait_until(lambda: station.fetch_excluded_devices() == [2, 9], "both liars are excluded")
        traffic.apply_fault("kill", "coordinator:leader")
        traffic.wait_for_tokens()


@needs_root
def test_board_with_both_roles_has_one_link_and_can_be_lost(launch_station):
    station = launch_station("--boards", 5, "--devices", 5, "-f", 1, "--link-mbit-per-s", 1000)
    assert len({node.entry["switch_interface"] for node in station.nodes}) == 5
    for coordinator, device in zip(station.coordinators, station.devices, strict=False):
        namespace = run_command("ip", "netns", "identify", device.process.pid).strip()
        assert namespace == coordinator.entry["namespace"] == device.entry["namespace"]
    with run_checked_traffic(station, max_tokens=100) as traffic:
        traffic.apply_fault("kill", "coordinator:1")
        traffic.apply_fault("kill", "device:1")
        traffic.wait_for_tokens()
