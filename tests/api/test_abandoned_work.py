"""Requests whose clients have gone, or whose keys are revoked, do not block the station."""

import json
import signal
from contextlib import ExitStack, contextmanager
from dataclasses import replace

import openai
import pytest

from api_support import (
    LONG_REQUEST,
    call_api,
    collect_stream,
    compute_reference_tokens,
    make_request,
    post_completion,
    resume_stream,
)
from load_tool.api_client import read_server_events
from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command


@pytest.fixture
def station(launch_station):
    return launch_station("--coordinator-option=max_jobs_per_owner=1")


@contextmanager
def stop_devices(station):
    """No request finishes meanwhile, so the queue does not depend on the machine's speed."""
    station.signal_nodes(station.devices, signal.SIGSTOP, with_store_members=False)
    try:
        yield
    finally:
        station.signal_nodes(station.devices, signal.SIGCONT, with_store_members=False)


def create_user(station, name):
    key = station.replicas[0].fetch_json("/v1/keys", "POST", {"user": name})["key"]
    return replace(station.replicas[1], api_key=key)


def list_requests(replica):
    return replica.fetch_json("/v1/requests")["data"]


def list_states(replica):
    return [request["state"] for request in list_requests(replica)]


def submit_and_disconnect(replica, body):
    with replica.send_request("POST", "/v1/completions", body | {"stream": True}) as response:
        return response.headers["X-Request-Id"]


def run_client(station, *arguments):
    return run_command(get_binary_path(), *arguments, "--directory", station.directory)


def check_timed_out_sdk_calls(station):
    user = create_user(station, "sdk")
    client = openai.OpenAI(base_url=f"{user.url}/v1", api_key=user.api_key, timeout=1)
    with pytest.raises(openai.APITimeoutError):
        client.completions.create(model="any", prompt="a")
    wait_until(lambda: list_states(user) == ["cancelled"] * 3, "all three attempts are cancelled")
    # The immediate cancellation has no reason; that of the assigner, after 10 s, has one.
    assert [request["reason"] for request in list_requests(user)] == [None] * 3

    with pytest.raises(openai.APITimeoutError):
        client.completions.create(model="any", prompt="a", extra_headers={"Idempotency-Key": "k"})
    [keyed_request] = [entry for entry in list_requests(user) if entry["state"] != "cancelled"]
    assert f"{keyed_request['id']}  sdk" in run_client(station, "request", "list")
    assert "cancelled" in run_client(station, "request", "cancel", "--user", "sdk")
    assert list_states(user) == ["cancelled"] * 4


def check_revocation(station):
    user = create_user(station, "leaver")
    request_ids = [submit_and_disconnect(user, LONG_REQUEST) for _ in range(5)]
    assert [request["id"] for request in list_requests(user)] == request_ids
    with user.send_request("GET", f"/v1/requests/{request_ids[0]}/stream") as response:
        assert call_api(station.replicas[2], "DELETE", "/v1/keys/leaver").status == 200
        error = json.loads(collect_stream(response).events[-1].data)["error"]
    assert error["message"] == "the request was cancelled: its API key was revoked"
    assert set(list_states(station.replicas[2])) == {"cancelled"}


@pytest.mark.filterwarnings("ignore:deprecated")
def test_disconnection_and_revocation_cancel_requests(station):
    with stop_devices(station):
        check_timed_out_sdk_calls(station)
        check_revocation(station)


def test_unread_requests_yield_and_resume_with_the_right_tokens(station, tiny_model):
    replica = station.replicas[0]
    bodies = [make_request(max_tokens=100, seed=seed) for seed in range(5)]
    with stop_devices(station):
        request_ids = [submit_and_disconnect(replica, body) for body in bodies]
        wait_until(lambda: replica.fetch_json("/v1/status")["requests"]["unread"] == 5, "unread")
        with replica.send_request("GET", f"/v1/requests/{request_ids[4]}/stream"):
            expected_states = ["queued"] * 4 + ["running"]
            wait_until(lambda: list_states(replica) == expected_states, "only the read one runs")
    wait_until(lambda: set(list_states(replica)) == {"completed"}, "the idle station finishes all")
    for request_id, body in zip(request_ids, bodies, strict=True):
        expected_tokens = compute_reference_tokens(tiny_model, body)
        assert resume_stream(station.replicas[2], request_id, 0).token_ids == expected_tokens


def read_progress(response, phase):
    for event in read_server_events(response):
        if (event.comment or "").startswith("progress "):
            progress = json.loads(event.comment.removeprefix("progress "))
            if progress["phase"] == phase:
                return progress
    pytest.fail(f"the stream has no progress comment with the phase {phase}")


def test_question_overtakes_a_batch_whose_streams_show_their_progress(station, tiny_model):
    batch_user, other_user = create_user(station, "batch"), create_user(station, "other")
    with ExitStack() as stack:

        def open_stream(prompt):
            body = LONG_REQUEST | {"prompt": prompt, "max_tokens": 6000}
            return stack.enter_context(batch_user.send_request("POST", "/v1/completions", body))

        with stop_devices(station):  # Otherwise the prompt can end between two heartbeats.
            progress = read_progress(open_stream([7] * 2000), "prompt")
        assert progress["done_tokens"] < progress["total_tokens"] == 2000
        for index in range(2):
            open_stream([index])
        # A request is acknowledged before it is assigned, and is in the queue until then.
        wait_until(lambda: list_states(batch_user) == ["running"] * 3, "each owner has a request")
        for position in (1, 2):
            progress = read_progress(open_stream([1 + position]), "queued")
            assert progress["queue_position"] == position
        body = make_request()
        token_ids = post_completion(other_user, body).body["choices"][0]["token_ids"]
        assert token_ids == compute_reference_tokens(tiny_model, body)
        assert "completed" not in list_states(batch_user)
