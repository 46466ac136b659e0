"""A continuation after any token gives the events that the home station's stream has."""

import json
import re

import pytest

from api_support import collect_stream
from cooperative_support import connect_member, start_cooperative
from load_tool.api_client import read_server_events
from scripted_model import ScriptedModel

pytestmark = pytest.mark.xdist_group("continued-formats")

OBJECT_SCRIPT = ['crop": "', b"\xe5\xb0", b'\x8f\xe9\xba\xa6"', "}"]
INVALID_SCRIPT = ['crop": ', "12", "}"]
CALL = '<tool_call>{"name": "spray", "arguments": {"dose": 2}}</tool_call>'
TOOL_SCRIPT = ["Größe", ":\n" + CALL[:5], CALL[5:], "\n" + CALL]
STOP_SCRIPT = ["Sow EN", "TIRELY", " now E", "N", "D later"]
MODEL = ScriptedModel([OBJECT_SCRIPT, INVALID_SCRIPT, TOOL_SCRIPT, STOP_SCRIPT])

SCHEMA = {"type": "object", "properties": {"crop": {"type": "string"}}, "required": ["crop"]}
FORMAT = {"type": "json_schema", "json_schema": {"name": "answer", "schema": SCHEMA}}
TOOLS = [{"type": "function", "function": {"name": "spray", "parameters": {"type": "object"}}}]
PENALTIES = {"frequency_penalty": 1.5, "presence_penalty": 1, "repetition_penalty": 1.3}
BODIES = {
    "schema": {"logit_bias": MODEL.make_bias(OBJECT_SCRIPT), "response_format": FORMAT},
    "invalid": {"logit_bias": MODEL.make_bias(INVALID_SCRIPT), "response_format": FORMAT},
    "tools": {"logit_bias": MODEL.make_bias(TOOL_SCRIPT), "tools": TOOLS},
    "stop": {"logit_bias": MODEL.make_bias(STOP_SCRIPT), "stop": ["END"], "logprobs": True},
    "stored_stop": {"logit_bias": MODEL.make_bias(STOP_SCRIPT), "stop": ["END"]},
    "penalties": PENALTIES | {"max_tokens": 6, "ignore_eos": True, "temperature": 2},
}


@pytest.fixture(scope="module")
def members(tmp_path_factory):
    model = MODEL.create_model(tmp_path_factory.mktemp("models"))
    options = ("--faulty-devices", "--coordinator-option", "min_local_job_count=8")
    directory = tmp_path_factory.mktemp("formats") / "cooperative"
    with start_cooperative(model, directory, {"north": options, "south": options}) as started:
        stations, key = started
        # Each token then has an update of its own.
        throttle = {"stall_probability": 1, "stall_min_ms": 3, "stall_max_ms": 3}
        stations[0].set_device_fault(stations[0].devices[0], "throttle", throttle)
        yield [connect_member(station, key) for station in stations]


def read_answer(member, body, max_token_count, path="/v1/chat/completions", last_event_id=0):
    """Returns the events, and the last continuation that has at most `max_token_count` tokens."""
    events, continuation, token_ids = [], None, []
    headers = {"X-Continuation": "1", "Last-Event-ID": str(last_event_id)}
    with member.send_request("POST", path, body, headers) as response:
        assert response.status == 200, response.read()
        for event in read_server_events(response):
            if event.data is not None:
                events.append(event)
            elif (event.comment or "").startswith("continuation "):
                update = json.loads(event.comment.removeprefix("continuation "))
                token_ids = token_ids + update["token_ids"]
                if continuation is None or len(token_ids) <= max_token_count:
                    continuation = (continuation or {}) | update | {"token_ids": token_ids}
    return events, continuation


def parse_events(events):
    def parse_data(data):
        return data if data == "[DONE]" else json.loads(data) | {"computed_at": None}

    return [(event.id, parse_data(event.data)) for event in events]


@pytest.mark.parametrize("name", BODIES)
def test_peer_sends_the_remaining_events_of_the_home_stream(members, name):
    north, south = members
    body = {"messages": [{"role": "user", "content": "Frost?"}], "seed": 1, "stream": True}
    body |= BODIES[name] | {"return_token_ids": True}
    token_count = max(event.id or 0 for event in read_answer(north, body, 0)[0])
    assert token_count >= 2
    for offset in range(token_count):
        events, continuation = read_answer(north, body, offset)
        headers = {"Last-Event-ID": str(offset)}
        with south.send_request("POST", "/v1/continuations", continuation, headers) as response:
            assert parse_events(collect_stream(response).events) == parse_events(events[offset:])


def test_peer_signs_no_continuation_that_lacks_tokens_of_the_client(members):
    north, south = members
    body = {"messages": [{"role": "user", "content": "Frost?"}], "stream": True, "logprobs": True}
    _, continuation = read_answer(north, body | {"max_tokens": 20, "ignore_eos": True}, 15)
    token_ids = continuation["token_ids"]
    assert token_ids
    _, first_update = read_answer(south, continuation, 0, "/v1/continuations", len(token_ids))
    assert first_update["token_ids"][: len(token_ids)] == token_ids


@pytest.mark.parametrize("path", ["/v1/responses", "/v1/messages"])
def test_peer_continues_a_stream_whose_ids_count_events(members, path):
    north, south = members
    body = {
        "/v1/responses": {"input": "Frost?", "tools": [{"type": "function", "name": "spray"}]},
        "/v1/messages": {
            "messages": [{"role": "user", "content": "Frost?"}],
            "tools": [{"name": "spray"}],
        },
    }[path] | {"logit_bias": MODEL.make_bias(TOOL_SCRIPT), "seed": 1, "stream": True}

    def list_events(events):
        # Each station reports its own cache hits.
        pattern = r'"computed_at":\[.*?\],?|"(cached|(cache_read_)?input)_tokens":\d+'
        return [(event.id, re.sub(pattern, "", event.data)) for event in events]

    for offset in range(len(read_answer(north, body, 0, path)[0])):
        events, continuation = read_answer(north, body, offset // 4, path)
        headers = {"Last-Event-ID": str(offset)}
        with south.send_request("POST", "/v1/continuations", continuation, headers) as response:
            assert list_events(collect_stream(response).events) == list_events(events[offset:])
