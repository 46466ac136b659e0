"""Real device processes: their files, and the command line of codedlm-faulty-device."""

import signal
import subprocess

import pytest

from load_tool.checker import compute_reference_answers
from load_tool.processes import wait_until

BODY = {
    "prompt": list(range(100)),
    "max_tokens": 40,
    "seed": 1,
    "ignore_eos": True,
    "return_token_ids": True,
}


def read_log(station, device):
    return (station.directory / f"device-{device.id}.restarted.log").read_text()


def wait_for_log(station, device, text):
    wait_until(lambda: text in read_log(station, device), f"{device.name} logs '{text}'")


def assert_correct_answer(station, model):
    response = station.replicas[0].fetch_json("/v1/completions", "POST", BODY, timeout_s=600)
    assert [response["choices"][0]["token_ids"]] == compute_reference_answers(model, [BODY])


def test_damaged_shard_files_never_frame_a_device(launch_station, tiny_model):
    station = launch_station("--devices", 4, "-k", 2, "-f", 1)
    restarted, running, _, stopped = station.devices
    station.kill_nodes([restarted, stopped])  # Each remaining device is now needed for a quorum.
    shards = {path: path.read_bytes() for path in restarted.data_directory.glob("shards/*")}
    flipped, truncated, deleted = sorted(shards)[:3]
    content = bytearray(shards[flipped])
    content[len(content) // 2] ^= 1
    flipped.write_bytes(content)
    truncated.write_bytes(shards[truncated][:-1])
    deleted.unlink()
    for path in running.data_directory.glob("shards/*"):
        path.write_bytes(bytes(path.stat().st_size))

    station.start_node(restarted)
    assert_correct_answer(station, tiny_model)
    assert f"loaded {len(shards) - 3} of {len(shards)} shards" in read_log(station, restarted)
    assert {path: path.read_bytes() for path in shards} == shards
    assert station.fetch_excluded_devices() == []


@pytest.mark.parametrize("subcommand", [[], ["device"]])
def test_faulty_device_reports_bad_fault_file(launch_station, tiny_model, subcommand):
    station = launch_station("--devices", 4, "-k", 2, "-f", 1, "--faulty-devices")
    device = station.devices[0]
    station.kill_nodes([device])
    command = device.entry["command"]
    command[1:] = [*subcommand, *command[command.index("--config") :]]
    fault_file = device.data_directory / "fault.json"
    error = f'{fault_file}: lie: mode: "off_by_two" is not one of'

    fault_file.write_text('{"lie": {"mode": "off_by_two"}}')
    result = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
    assert result.returncode == 1
    assert error in result.stderr

    fault_file.write_text('{"lie": {"mode": "off_by_one"}}')
    station.start_node(device)
    wait_for_log(station, device, "all shards are loaded")
    fault_file.write_text('{"lie": {"mode": "off_by_two"}}')
    device.process.send_signal(signal.SIGHUP)
    wait_for_log(station, device, f"keeping the previous faults: {error}")

    def is_excluded_after_answer():
        assert_correct_answer(station, tiny_model)
        return station.fetch_excluded_devices() == [device.id]

    wait_until(is_excluded_after_answer, f"{device.name} still lies, and is excluded")
