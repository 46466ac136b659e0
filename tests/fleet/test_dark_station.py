"""Clients continue their answers at a peer station when their own has lost power."""

import json
import select
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import openai
import pytest

from api_support import call_api, collect_stream, compute_reference_tokens, start_proxy
from cooperative_support import (
    connect_member,
    cut_power,
    restore_power,
    run_cooperative_command,
    start_cooperative,
    wait_for_peers,
)
from load_tool.api_client import ApiClient, read_server_events
from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command, start_station

pytestmark = pytest.mark.xdist_group("dark-station")

MESSAGES = [{"role": "user", "content": "Will it freeze?"}]
ONE_DEVICE = ("--devices", 1, "-k", 1, "-f", 0)
BODY = {"messages": MESSAGES, "max_tokens": 120, "ignore_eos": True}
# An answer takes at least 6 s at the home station.
SLOW_DEVICE = {"stall_probability": 1, "stall_min_ms": 3, "stall_max_ms": 3}


@pytest.fixture(scope="module")
def running_cooperative(tiny_model, tmp_path_factory):
    directory = tmp_path_factory.mktemp("dark") / "cooperative"
    options_by_name = {
        "north": ("--faulty-devices", "--coordinator-option", "min_local_job_count=8"),
        # Its own system prompt must not enter a continued answer.
        "south": (
            *("--faulty-devices", "--coordinator-option", "min_local_job_count=8"),
            *("--coordinator-option", "system_prompt=Be brief."),
        ),
    }
    with start_cooperative(tiny_model, directory, options_by_name) as (stations, key):
        stations[0].set_device_fault(stations[0].devices[0], "throttle", SLOW_DEVICE)
        yield stations, key, directory


@pytest.fixture
def cooperative(running_cooperative, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    stations, key, _ = running_cooperative
    if not stations[0].coordinators[0].process.is_running():
        restore_power(stations[0])
        wait_for_peers(stations)
    return *stations, key


def read_continuation(replica, body, min_token_count, path="/v1/chat/completions"):
    """Returns the request's id, and its continuation once it has `min_token_count` tokens."""
    continuation = {"token_ids": []}
    if path == "/v1/chat/completions":
        body = body | {"stream": True}
    with replica.send_request("POST", path, body, {"X-Continuation": "1"}) as response:
        for event in read_server_events(response):
            if (event.comment or "").startswith("continuation "):
                update = json.loads(event.comment.removeprefix("continuation "))
                token_ids = continuation["token_ids"] + update["token_ids"]
                continuation |= update | {"token_ids": token_ids}
            elif event.id is not None and event.id >= min_token_count:
                return response.headers["X-Request-Id"], continuation
    raise AssertionError(f"the answer has fewer than {min_token_count} tokens")


def continue_answer(replica, continuation, last_event_id):
    headers = {"Last-Event-ID": str(last_event_id)}
    with replica.send_request("POST", "/v1/continuations", continuation, headers) as response:
        assert response.status == 200, response.read()
        events = [event.data for event in read_server_events(response) if event.data]
    assert events.pop() == "[DONE]"
    return [json.loads(data)["choices"][0] for data in events]


def test_proxy_continues_an_answer_and_both_copies_agree(cooperative, tiny_model):
    north, south, key = cooperative
    extensions = {"ignore_eos": True, "return_token_ids": True}
    request = {"model": "any", "messages": MESSAGES, "max_tokens": 120, "extra_body": extensions}
    with start_proxy(connect_member(north, key)) as client:
        stream = client.chat.completions.create(**request, stream=True)
        chunks = [next(stream) for _ in range(10)]
        cut_power(north)
        chunks += stream
        path = f"/v1/requests/{chunks[0].id}"
        state = client.get(path.removeprefix("/v1"), cast_to=object)
        assert client.chat.completions.create(**request).computed_at == ["south"]

    expected = compute_reference_tokens(tiny_model, BODY | {"seed": chunks[0].seed})
    assert [token for chunk in chunks for token in chunk.choices[0].token_ids] == expected
    assert len({(chunk.id, chunk.created) for chunk in chunks}) == 1
    assert chunks[-1].computed_at == state["computed_at"] == ["north", "south"]
    assert connect_member(south, key).fetch_json(path)["token_ids"] == expected
    restore_power(north)
    home = connect_member(north, key)
    wait_until(lambda: home.fetch_json(path)["state"] == "completed", "the home copy is complete")
    assert home.fetch_json(path)["token_ids"] == expected


def test_proxy_never_joins_two_answers_of_one_idempotency_key(cooperative):
    north, south, key = cooperative
    body = BODY | {"model": "any", "max_tokens": 8, "stream": True}
    headers = {"Idempotency-Key": "both"}
    request_ids = []
    for station in (north, south):  # As if north's acknowledgement had been lost.
        member = connect_member(station, key)
        with member.send_request("POST", "/v1/chat/completions", body, headers) as response:
            request_ids.append(collect_stream(response).request_id)
    assert request_ids[0] != request_ids[1]
    with (
        start_proxy(connect_member(north, key)) as client,
        pytest.raises(openai.BadRequestError, match="GET /v1/requests/ID/stream"),
    ):
        options = {"headers": headers | {"Last-Event-ID": "4"}}
        client.post("/chat/completions", body=body, cast_to=str, options=options)


def test_late_answer_of_a_peer_does_not_make_the_proxy_leave_its_returned_station(cooperative):
    north, south, key = cooperative
    with start_proxy(connect_member(north, key)) as client, ThreadPoolExecutor() as executor:

        def fetch_station_names():
            answer = client.completions.create(model="any", prompt="Frost?", max_tokens=1)
            return answer.computed_at

        def count_peer_requests():
            return len(connect_member(south, key).fetch_json("/v1/requests")["data"])

        cut_power(north)
        assert fetch_station_names() == ["south"]
        request_count = count_peer_requests()
        south.set_device_fault(south.devices[0], "throttle", SLOW_DEVICE)
        late_answer = executor.submit(
            client.completions.create,
            model="any",
            prompt="Hail?",
            max_tokens=1500,
            extra_body={"ignore_eos": True},
        )
        wait_until(lambda: count_peer_requests() > request_count, "the peer has the request")
        restore_power(north)
        wait_until(lambda: fetch_station_names() == ["north"], "the proxy has returned")
        assert not late_answer.done()
        south.set_device_fault(south.devices[0], "throttle", {"stall_probability": 0})
        assert late_answer.result().computed_at == ["south"]
        assert fetch_station_names() == ["north"]


def test_ask_continues_and_remembers_the_peer_only_for_a_member_key(cooperative, tiny_model):
    north, _, key = cooperative
    command = [get_binary_path(), "ask", "--url", north.replicas[0].url, "--json", "--seed=3"]
    command += ["--ignore-eos", "--max-tokens=120", MESSAGES[0]["content"]]
    local_command = [*command, "--api-key", north.cluster["api_key"], "--retry-seconds=3"]
    member_command = [*command, "--api-key", key]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}

    def count_started_answers():
        requests = north.replicas[0].fetch_json("/v1/requests")["data"]
        return sum(r["state"] == "running" and 2 < r["completion_tokens"] < 60 for r in requests)

    wait_until(
        lambda: north.replicas[0].fetch_json("/v1/status")["requests"]["running"] == 0, "it is idle"
    )
    with (
        subprocess.Popen(member_command, **pipes) as member,
        subprocess.Popen(local_command, **pipes) as administrator,
    ):
        wait_until(lambda: count_started_answers() == 2, "both answers have started")
        cut_power(north)
        output, notices = member.communicate()
        assert "lost request" in administrator.communicate()[1]
    expected = compute_reference_tokens(tiny_model, BODY | {"seed": 3})
    assert json.loads(output)["token_ids"] == expected
    assert "continuing at station south" in notices
    assert "Computed at north, south." in notices
    later = subprocess.run(member_command, capture_output=True, text=True, check=True)
    assert json.loads(later.stdout)["computed_at"] == ["south"]


def test_client_forgets_the_peers_when_the_station_refuses_its_key(
    cooperative, running_cooperative, tmp_path
):
    directory = running_cooperative[2]
    key = run_cooperative_command(directory, "key", "create", "Omar")
    command = [get_binary_path(), "ask", "--url", cooperative[0].replicas[0].url]
    command += ["--api-key", key, "--max-tokens=1", "Frost?"]
    run_command(*command)
    [peer_file] = (tmp_path / "codedlm").iterdir()
    run_cooperative_command(directory, "key", "revoke", "Omar")
    assert subprocess.run(command, capture_output=True).returncode != 0
    assert not peer_file.exists()


@pytest.mark.parametrize("logprobs", [False, True])
def test_client_that_is_ahead_of_its_continuation_gets_no_token_twice(
    cooperative, tiny_model, logprobs
):
    north, south, key = cooperative
    body = BODY | {"seed": 4, "return_token_ids": True, "logprobs": logprobs}
    _, continuation = read_continuation(connect_member(north, key), body, 10)
    offset = len(continuation["token_ids"]) + 5
    for _ in range(2):
        choices = continue_answer(connect_member(south, key), continuation, offset)
        token_ids = [token for choice in choices for token in choice["token_ids"]]
        assert token_ids == compute_reference_tokens(tiny_model, BODY | {"seed": 4})[offset:]
        assert (choices[0]["logprobs"] is not None) == logprobs


def test_changed_continuation_is_refused_and_stores_nothing(cooperative, running_cooperative):
    north, south, key = cooperative
    request_id, continuation = read_continuation(connect_member(north, key), BODY, 10)
    member = connect_member(south, key)
    *token_ids, last_token = continuation["token_ids"]
    changed = continuation | {"token_ids": [*token_ids, last_token ^ 1]}
    assert call_api(member, "POST", "/v1/continuations", changed).status == 403
    assert call_api(member, "GET", f"/v1/requests/{request_id}").status == 404
    continue_answer(member, continuation, 0)
    other_key = run_cooperative_command(running_cooperative[2], "key", "create", "Li")
    response = call_api(connect_member(south, other_key), "POST", "/v1/continuations", continuation)
    assert response.status == 409


def test_every_coordinator_continues_an_answer_of_a_smaller_station(tiny_model, tmp_path):
    directory = tmp_path / "cooperative"
    with (
        start_cooperative(tiny_model, directory, {"east": ()}) as ([east], key),
        start_station(tiny_model, directory / "stations/west", ONE_DEVICE) as west,
    ):
        run_cooperative_command(directory, "cooperative", "sync")
        wait_for_peers([east, west])
        _, continuation = read_continuation(connect_member(east, key), BODY, 3)
        for replica in west.replicas:
            member = ApiClient(replica.url, key)
            wait_until(
                lambda member=member: call_api(member, "GET", "/v1/peers").status == 200,
                "the coordinator knows the key and its peers",
            )
            assert continue_answer(member, continuation, 0)[-1]["finish_reason"] == "length"


def test_ask_stays_at_its_station_while_only_the_named_coordinator_is_down(
    tiny_model, tmp_path, monkeypatch
):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    directory = tmp_path / "cooperative"
    with (
        start_cooperative(tiny_model, directory, {"east": ()}) as ([east], key),
        start_station(tiny_model, directory / "stations/west", ONE_DEVICE) as west,
    ):
        run_cooperative_command(directory, "cooperative", "sync")
        wait_for_peers([east, west])
        members = [ApiClient(replica.url, key) for replica in west.replicas]

        def wait_until_listed(member):
            wait_until(
                lambda: all(
                    call_api(member, "GET", path).status == 200
                    for path in ("/v1/requests", "/v1/peers")
                ),
                "the coordinator has the store, the key and its peers",
            )

        wait_until_listed(members[0])
        command = ["ask", "--url", members[0].url, "--api-key", key, "--max-tokens=1", "Frost?"]
        run_command(get_binary_path(), *command)
        west.kill_nodes(west.coordinators[:1], with_store_members=True)
        for member in members[1:]:
            wait_until_listed(member)
        run_command(get_binary_path(), *command)
        assert connect_member(east, key).fetch_json("/v1/requests")["data"] == []
        assert len(members[1].fetch_json("/v1/requests")["data"]) == 2


def test_kept_prompts_and_removed_stations_have_no_continuation(tiny_model, tmp_path):
    directory = tmp_path / "cooperative"
    options_by_name = {"east": ("--coordinator-option", "keep_prompts_local=true"), "west": ()}
    with start_cooperative(tiny_model, directory, options_by_name) as (stations, key):
        east, west = (connect_member(station, key) for station in stations)
        assert east.fetch_json("/v1/peers")["peers"] == []
        assert read_continuation(east, BODY, 3)[1] == {"token_ids": []}
        assert [peer["name"] for peer in west.fetch_json("/v1/peers")["peers"]] == ["east"]
        continuations = [read_continuation(west, BODY, 3)[1] for _ in range(2)]
        continue_answer(east, continuations[0], 0)
        # The client needs east's tokens of west's answer, to compare them with west's own copy.
        _, continuation = read_continuation(east, continuations[0], 119, "/v1/continuations")
        assert continuation["computed_at"] == ["west", "east"]
        assert len(continuation["token_ids"]) >= 119
        run_cooperative_command(directory, "cooperative", "remove", "west", "--yes")
        assert call_api(east, "POST", "/v1/continuations", continuations[1]).status == 403
        assert east.fetch_json("/v1/peers") == {"peers": [], "read_only_peers": []}


def test_open_call_does_not_move_to_a_peer_that_was_removed_meanwhile(
    tiny_model, tmp_path, monkeypatch
):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    directory = tmp_path / "cooperative"
    options_by_name = {
        "east": ("--faulty-devices", "--coordinator-option", "min_local_job_count=8"),
        "west": (),
    }
    with (
        start_cooperative(tiny_model, directory, options_by_name) as ((east, west), key),
        start_proxy(connect_member(east, key), "--retry-seconds=4") as client,
    ):
        east.set_device_fault(east.devices[0], "throttle", SLOW_DEVICE)
        [peer_list_file] = (tmp_path / "cache/codedlm").iterdir()
        body = {"messages": MESSAGES, "max_tokens": 1900, "extra_body": {"ignore_eos": True}}
        stream = client.chat.completions.create(model="any", stream=True, **body)
        run_cooperative_command(directory, "cooperative", "remove", "west", "--yes")
        wait_until(lambda: not peer_list_file.exists(), "the proxy has learned of the removal")
        cut_power(west)
        west_url = urlsplit(west.replicas[0].url)
        with socket.create_server((west_url.hostname, west_url.port)) as removed_station:
            cut_power(east)
            with pytest.raises(openai.APIError, match="cannot resume"):
                list(stream)
            assert select.select([removed_station], [], [], 0)[0] == []


def test_refused_ask_updates_its_peers(tiny_model, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    directory = tmp_path / "cooperative"
    options_by_name = {"east": ("--coordinator-option", "max_queued_requests=1"), "west": ()}
    with start_cooperative(tiny_model, directory, options_by_name) as ((east, west), key):
        for station in (west, east):
            run_command(get_binary_path(), "drain", "--station", "--directory", station.directory)
        queued_stream = connect_member(east, key).send_request(
            "POST", "/v1/chat/completions", {**BODY, "stream": True}
        )
        url = east.replicas[0].url
        command = [get_binary_path(), "ask", "--url", url, "--api-key", key, "Which dose?"]
        with (
            queued_stream,
            subprocess.Popen([*command, "--retry-seconds=600"], stderr=subprocess.PIPE) as process,
        ):
            try:
                assert b"the queue is full" in process.stderr.readline()
                [peer_list_file] = (tmp_path / "cache/codedlm").iterdir()
                run_cooperative_command(directory, "cooperative", "remove", "west", "--yes")
                wait_until(lambda: not peer_list_file.exists(), "ask has learned of the removal")
            finally:
                process.kill()


def test_dark_peer_with_another_model_is_not_listed(tiny_model, tmp_path):
    directory, other_model = tmp_path / "cooperative", tmp_path / "model"
    run_command(
        get_binary_path(),
        "model",
        "generate",
        "--preset=tiny",
        "--seed=99",
        "--output",
        other_model,
    )
    with start_cooperative(tiny_model, directory, {"east": (), "west": ()}) as ((east, west), key):
        member = connect_member(east, key)

        def wait_for_peer_state(state):
            wait_until(
                lambda: member.fetch_json("/v1/status")["peers"][0]["state"] == state,
                f"the peer's state is {state}",
            )

        assert [peer["name"] for peer in member.fetch_json("/v1/peers")["peers"]] == ["west"]
        run_command(
            get_binary_path(), "model", "install", other_model, "--directory", west.directory
        )
        wait_for_peer_state("other_model")
        wait_until(lambda: member.fetch_json("/v1/peers")["peers"] == [], "no peer is listed")
        cut_power(west)
        wait_for_peer_state("unreachable")
        body = member.fetch_json("/v1/peers")
        assert body["peers"] == []
        assert [peer["name"] for peer in body["read_only_peers"]] == ["west"]
