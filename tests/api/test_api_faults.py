"""What HTTP clients and the client commands see while nodes fail."""

import json
import os
import re
import signal
import subprocess
from dataclasses import replace

import openai
import pytest

from api_support import (
    LONG_REQUEST,
    call_api,
    compute_reference_tokens,
    post_completion,
    stream_completion,
)
from load_tool.api_client import CONNECTION_ERRORS, read_server_events
from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command
from station_checks import throttle_devices

LIE = {"mode": "off_by_one", "scope": "all", "probability": 1.0, "seed": 1}


def run_client(station, *arguments, input_text=""):
    command = [get_binary_path(), *arguments, "--directory", station.directory]
    return run_command(*command, input_text=input_text)


def start_ask(replica, *arguments, stderr=subprocess.PIPE):
    command = [get_binary_path(), "ask", "--url", replica.url, "--api-key", replica.api_key]
    return subprocess.Popen(
        [*command, "--ignore-eos", *arguments], stdout=subprocess.PIPE, stderr=stderr
    )


def signal_devices(station, signal_number):
    station.signal_nodes(station.devices, signal_number, with_store_members=False)


def test_ask_resumes_on_a_coordinator_that_it_discovered(launch_station):
    station = launch_station()
    with start_ask(station.replicas[0], "--raw", "--seed=3", "--max-tokens=400", "Hi") as ask:
        first_bytes = ask.stdout.read(1)
        signal_devices(station, signal.SIGSTOP)
        station.kill_nodes([station.coordinators[0]])
        signal_devices(station, signal.SIGCONT)
        output, notices = first_bytes + ask.stdout.read(), ask.stderr.read()
    body = {"prompt": "Hi", "seed": 3, "max_tokens": 400, "ignore_eos": True}
    expected_text = stream_completion(station.replicas[1], body).text
    assert ask.returncode == 0
    assert output.decode().removesuffix("\n") == expected_text.removesuffix("\n")
    assert b"trying the next coordinator" in notices
    assert "0            unavailable" in run_client(station, "status")


def test_ask_shows_the_queue_position_and_the_prompts_progress_on_a_terminal(launch_station):
    options = ["--coordinators=1", "--faulty-devices", "--coordinator-option=max_jobs_per_owner=1"]
    station = launch_station(*options)
    throttle_devices(station)
    replica = station.replicas[0]
    controller, terminal = os.openpty()

    def read_until(pattern):
        output = b""
        while not re.search(pattern, output):
            output += os.read(controller, 4096)

    with (
        replica.send_request("POST", "/v1/completions", LONG_REQUEST) as stream,
        start_ask(replica, "--raw", "--max-tokens=1", "x" * 7000, stderr=terminal) as ask,
    ):
        os.close(terminal)
        read_until(rb"position 1 in the queue")
        replica.fetch_json("/v1/requests/" + stream.headers["X-Request-Id"], "DELETE")
        read_until(rb"reading the prompt: [1-9]\d* of 700\d tokens")
        ask.terminate()
    os.close(controller)


def test_interrupted_ask_cancels_its_request(launch_station):
    station = launch_station()
    with start_ask(station.replicas[0], "--max-tokens=8000", "Hi") as ask:
        ask.stdout.read(1)
        ask.send_signal(signal.SIGINT)
        assert b"the answer is incomplete" in ask.communicate()[1]
    assert ask.returncode == 1
    metrics = station.replicas[0].fetch_metrics()
    assert metrics['codedlm_station_outcomes_total{outcome="cancelled"}'] == 1


@pytest.mark.filterwarnings("ignore:deprecated")
def test_pause_is_explained_and_a_refusal_never_looks_finished(launch_station):
    station = launch_station("--coordinator-option", "refusal_timeout_seconds=5")
    replica = station.replicas[0]
    client = openai.OpenAI(base_url=f"{replica.url}/v1", api_key=replica.api_key)
    chunks = client.completions.create(
        model="any", prompt="a", max_tokens=8000, stream=True, extra_body={"ignore_eos": True}
    )
    next(chunks)
    with replica.send_request("POST", "/v1/completions", LONG_REQUEST) as response:
        station.kill_nodes(station.devices[:7])
        events = list(read_server_events(response))

    assert any((event.comment or "").startswith("paused: ") for event in events)
    assert json.loads(events[-1].data)["error"]["code"] == "request_refused"
    with pytest.raises(openai.APIError, match="refused"):
        list(chunks)
    assert call_api(replica, "GET", "/healthz").status == 503
    whole = post_completion(replica, {"prompt": "a"})
    assert (whole.status, whole.body["error"]["code"]) == (503, "request_refused")


def test_full_queue_gets_429_with_retry_after(launch_station):
    options = ["max_queued_requests=2", "max_jobs_per_owner=1"]
    station = launch_station(*(f"--coordinator-option={option}" for option in options))
    signal_devices(station, signal.SIGSTOP)
    replies = []
    for _ in range(10):
        with station.replicas[0].send_request("POST", "/v1/completions", LONG_REQUEST) as response:
            replies.append((response.status, response.headers["Retry-After"]))
    assert (replies[0], replies[-1]) == ((200, None), (429, "1"))


def test_evidence_is_listed_downloaded_and_verified(launch_station, tiny_model, tmp_path):
    station = launch_station("--faulty-devices")
    assert "No device has been excluded" in run_client(station, "evidence", "list")
    station.set_device_fault(station.devices[3], "lie", LIE)
    arguments = ["ask", "--json", "--ignore-eos", "--seed=1", "--max-tokens=50"]
    answer = json.loads(run_client(station, *arguments, input_text="\ufeffTwo\r\nlines\r\n"))
    body = {"messages": [{"role": "user", "content": "Two\nlines"}], "seed": 1, "max_tokens": 50}
    assert answer["token_ids"] == compute_reference_tokens(tiny_model, body | {"ignore_eos": True})

    wait_until(lambda: "Device 3" in run_client(station, "evidence", "list"), "3 is excluded")
    listing = run_client(station, "evidence", "list", "--json", "--download", tmp_path)
    [exclusion] = json.loads(listing)
    run_command(get_binary_path(), "evidence", "verify", exclusion["path"], "--model", tiny_model)


def test_key_commands_create_list_and_revoke(launch_station):
    station = launch_station()
    key = run_client(station, "key", "create", "field-7").strip()
    user = replace(station.replicas[2], api_key=key)
    assert call_api(user, "GET", "/v1/models").status == 200
    run_client(station, "key", "revoke", "field-7")
    assert "field-7  revoked" in run_client(station, "key", "list")
    with start_ask(user, "Hi") as ask:
        assert b"unknown or revoked" in ask.communicate()[1]
    assert ask.returncode == 1


def test_https_serves_only_clients_that_trust_the_station(launch_station):
    station = launch_station("--coordinator-option", "use_https=true")
    replica = station.replicas[0]
    assert replica.url.startswith("https://")
    assert post_completion(replica, {"prompt": "a"}).status == 200
    with start_ask(replica, "--max-tokens=5", "--ca-file", station.cluster["ca_file"], "Hi") as ask:
        assert ask.communicate()[0] != b""
    assert ask.returncode == 0
    with start_ask(replica, "Hi") as ask:
        assert b"the certificate is not trusted" in ask.communicate()[1]
    with pytest.raises(CONNECTION_ERRORS):
        replace(replica, url=replica.url.replace("https", "http")).fetch_text("/healthz")

    # The directory of `codedlm init` has no cluster.json.
    (station.directory / "cluster.json").unlink()
    assert "https://" in run_client(station, "status")
