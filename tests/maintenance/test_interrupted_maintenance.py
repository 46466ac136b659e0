"""Kills each command before each of its calls to the station, and repeats it."""

import signal

import pytest

from api_support import LONG_REQUEST
from interruptions import check_each_step, generate_interruptions
from load_tool.station import get_binary_path, run_command


@pytest.fixture
def station(launch_station):
    return launch_station("--devices", 1, "-k", 1, "-f", 0)


def finish_command(run, station, *arguments):
    """Returns the result of `run`. If that was killed, the command runs again to its end."""
    arguments = (*arguments, "--directory", station.directory)
    result = run(*arguments)
    if result.returncode != 0:
        run_command(get_binary_path(), *arguments)
    return result


def test_interrupted_drain_and_resume_can_be_repeated(station):
    def fetch_is_drained():
        return station.replicas[0].fetch_json("/v1/maintenance")["is_station_drained"]

    def check_step(run, _index):
        drain = finish_command(run, station, "drain", "--station")
        assert fetch_is_drained()
        resumption = finish_command(run, station, "resume")
        assert not fetch_is_drained()
        return drain if drain.returncode != 0 else resumption

    check_each_step(check_step, ["connect"])


def test_interrupted_installation_continues(station, other_model):
    former_model = station.replicas[0].fetch_json("/v1/status")["model"]
    arguments = ("model", "install", other_model, "--directory", station.directory)
    list(generate_interruptions(station.directory, "connect", arguments))
    status = station.replicas[0].fetch_json("/v1/status")
    assert status["model"] != former_model
    assert status["pause_reason"] is None


def test_interrupted_cancellation_can_be_repeated(station):
    replica = station.replicas[0]
    station.signal_nodes(station.devices, signal.SIGSTOP, with_store_members=False)

    def submit_request():
        body = LONG_REQUEST | {"stream": True}
        with replica.send_request("POST", "/v1/completions", body) as response:
            return response.headers["X-Request-Id"]

    def check_step(run, _index):
        request_ids = [submit_request() for _ in range(2)]
        result = finish_command(run, station, "request", "cancel", *request_ids)
        for request_id in request_ids:
            assert replica.fetch_json(f"/v1/requests/{request_id}")["state"] == "cancelled"
        return result

    try:
        check_each_step(check_step, ["connect"])
    finally:
        station.signal_nodes(station.devices, signal.SIGCONT, with_store_members=False)
