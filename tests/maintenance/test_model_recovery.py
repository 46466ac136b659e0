"""Coordinators with a former, missing or damaged model, and installations on a drained station."""

import subprocess
from pathlib import Path

import pytest
from test_maintenance import check_answer, run_codedlm, start_installation
from test_model_storage import SMALL_CODE, copy_model

from api_support import collect_stream, compute_reference_tokens, make_request
from load_tool.errors import LoadToolError
from load_tool.processes import wait_until

# Enough for `tiny_model`, but not for `small_model`, on one device.
LOW_MEMORY_OPTION = "device_memory_bytes=250000000"
ONE_DEVICE_CODE = ("--devices", 1, "-k", 1, "-f", 0)


def wait_for_nodes(station):
    wait_until(lambda: all(map(station.has_joined, station.nodes)), "all nodes serve")


def replace_disks(station, nodes):
    station.kill_nodes(nodes)
    for node in nodes:
        station.replace_disk(node, None)
        station.start_node(node)


def read_shard_times(station):
    paths = [path for node in station.devices for path in node.data_directory.rglob("*shard*")]
    return {path: path.stat().st_mtime_ns for path in paths if path.is_file()}


def test_coordinator_with_a_former_model_changes_no_shard(launch_station, other_model):
    station = launch_station(*SMALL_CODE)
    station.kill_nodes(station.coordinators[2:])
    run_codedlm(station, "model", "install", other_model)
    wait_until(lambda: all(map(station.has_joined, station.devices)), "the devices are ready")
    station.kill_nodes(station.coordinators[:2] + station.devices)
    shard_times = read_shard_times(station)
    assert shard_times

    for node in station.coordinators[2:] + station.devices:
        station.start_node(node)

    def have_devices_answered():
        devices = [device for status in station.fetch_statuses() for device in status["devices"]]
        return devices and all(device["version"] for device in devices)

    wait_until(have_devices_answered, "the devices have answered coordinator 2")
    for node in station.coordinators[:2]:
        station.start_node(node)
    wait_for_nodes(station)
    check_answer(station.replicas[2], other_model)
    assert read_shard_times(station) == shard_times


def test_new_coordinator_copies_the_current_model_during_an_installation(
    launch_station, tiny_model, other_model, tmp_path
):
    model_directory = copy_model(other_model, tmp_path)
    station = launch_station(*SMALL_CODE, model=model_directory)
    run_codedlm(station, "model", "install", tiny_model)
    (model_directory / "model.bin").unlink()
    start_installation(station.replicas[0], other_model)
    replace_disks(station, station.coordinators[2:])
    wait_for_nodes(station)
    check_answer(station.replicas[2], tiny_model)
    run_codedlm(station, "model", "install", other_model)
    check_answer(station.replicas[2], other_model)


def test_new_coordinator_ignores_a_former_model_that_its_options_reject(
    launch_station, small_model, tiny_model
):
    station = launch_station(*ONE_DEVICE_CODE, model=small_model)
    run_codedlm(station, "model", "install", tiny_model)
    config_path = Path(station.coordinators[2].entry["command"][-1])
    config_path.write_text(f"{LOW_MEMORY_OPTION}\n{config_path.read_text()}")
    replace_disks(station, station.coordinators[2:])
    wait_for_nodes(station)
    check_answer(station.replicas[2], tiny_model)


def test_coordinator_that_missed_an_installation_accepts_options_for_the_new_model(
    launch_station, small_model, tiny_model, tmp_path
):
    station = launch_station(*ONE_DEVICE_CODE, model=small_model)
    node = station.coordinators[2]
    station.kill_nodes([node])
    run_codedlm(station, "model", "install", tiny_model)
    *command, config_name = node.entry["command"]
    config_path = Path(config_name).with_name("low-memory.toml")
    config_path.write_text(f"{LOW_MEMORY_OPTION}\n{Path(config_name).read_text()}")
    log_path = tmp_path / "coordinator.log"
    with (
        log_path.open("w") as log,
        subprocess.Popen([*command, config_path], stdout=log, stderr=log) as process,
    ):
        try:
            wait_until(lambda: process.poll() or station.has_joined(node), "it exits or serves")
            exit_code = process.poll()
        finally:
            process.terminate()
    if exit_code and "error: device_memory_bytes" not in log_path.read_text():
        pytest.fail(log_path.read_text())
    assert exit_code is None


def test_options_that_reject_the_only_model_stop_the_coordinator(launch_station, small_model):
    with pytest.raises(
        LoadToolError, match=r"(?s)exited with code 1.*\nerror: device_memory_bytes"
    ):
        launch_station(
            *ONE_DEVICE_CODE, "--coordinator-option", LOW_MEMORY_OPTION, model=small_model
        )


def test_installation_repairs_the_damaged_file_of_the_running_model(launch_station, other_model):
    station = launch_station(*SMALL_CODE)
    run_codedlm(station, "model", "install", other_model)
    paths = [
        next(node.data_directory.glob("models/weights/*/model.bin"))
        for node in station.coordinators
    ]
    for path in paths:
        with path.open("r+b") as file:
            file.seek(path.stat().st_size // 2)
            file.write(bytes(4096))
    run_codedlm(station, "model", "install", other_model)
    assert {path.read_bytes() for path in paths} == {(other_model / "model.bin").read_bytes()}
    replace_disks(station, station.devices[:1])
    wait_for_nodes(station)
    check_answer(station.replicas[0], other_model)


def test_installation_on_a_drained_station_switches_after_the_drain(
    launch_station, tiny_model, other_model
):
    station = launch_station(*SMALL_CODE)
    run_codedlm(station, "drain", "--station")
    body = make_request(stream=True)
    with station.replicas[0].send_request("POST", "/v1/completions", body) as response:
        assert "After 'codedlm resume'" in run_codedlm(station, "model", "install", other_model)
        run_codedlm(station, "resume")
        assert collect_stream(response).token_ids == compute_reference_tokens(tiny_model, body)
    check_answer(station.replicas[0], other_model)
