"""Stations of other shapes, and start-up with invalid input."""

import shutil

import pytest

from load_tool.errors import LoadToolError
from load_tool.monitor import list_station_processes
from load_tool.processes import wait_until
from load_tool.station import start_station
from station_checks import format_devices, make_requests, run_checked_traffic, run_checked_workload


@pytest.mark.parametrize(("n", "k", "f"), [(3, 1, 1), (7, 3, 2), (12, 10, 1)])
def test_other_codes_correct_their_liars(launch_station, n, k, f):
    station = launch_station(
        *("--faulty-devices", "--resident-cache-bytes", 0, "--devices", n, "-k", k, "-f", f)
    )
    with run_checked_traffic(station, client_count=3) as traffic:
        traffic.apply_fault("lie", format_devices(range(f)), mode="alternative_codeword")
        wait_until(lambda: len(station.fetch_excluded_devices()) == f, "the liars are excluded")
        traffic.wait_for_tokens()


@pytest.mark.parametrize(("n", "k", "f"), [(14, 11, 2), (14, 0, 2), (33, 8, 2)])
def test_impossible_code_is_an_error_that_names_the_values(launch_station, n, k, f):
    with pytest.raises(LoadToolError, match=rf"codedlm up failed:\n.*error: .*\b({n}|{k})\b"):
        launch_station("--devices", n, "-k", k, "-f", f)


@pytest.mark.parametrize("damage", ["flipped_bit", "truncated", "missing"])
def test_damaged_model_is_an_error_that_names_the_file(
    launch_station, tiny_model, tmp_path, damage
):
    path = shutil.copytree(tiny_model, tmp_path / "model") / "model.bin"
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content if damage == "flipped_bit" else content[:-100])
    if damage == "missing":
        path.unlink()
    with pytest.raises(LoadToolError, match=r"(?s)codedlm up failed:.*model\.bin"):
        launch_station(model=path.parent)


@pytest.mark.parametrize("option", ["--coordinator-option", "--device-option"])
def test_memory_bytes_above_physical_memory_is_an_error(launch_station, option):
    with pytest.raises(
        LoadToolError, match=r"(?s)memory_bytes is 100000000000000, but this machine"
    ):
        launch_station(option, "memory_bytes=100000000000000")


def test_stopped_station_leaves_no_process_and_restarts_with_its_requests(tiny_model, tmp_path):
    with start_station(tiny_model, tmp_path) as station:
        [client] = run_checked_workload(station, {"requests": make_requests(1)}).clients
        processes = list_station_processes(station)
    assert len(processes) == 14 + 3 + 3
    assert [name for name, process in processes.items() if process.is_running()] == []

    with start_station(tiny_model, tmp_path) as station:
        state = station.replicas[1].fetch_json(f"/v1/requests/{client.request_id}")
    assert (state["state"], state["token_ids"]) == ("completed", client.token_ids)
