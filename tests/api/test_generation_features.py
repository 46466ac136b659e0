"""Schemas, penalties and log-probabilities, as clients of a real station see them."""

import gzip
import json
import signal
from functools import partial

import openai
import pytest

from api_support import Stream, call_api, make_request, post_completion, resume_stream
from load_tool.api_client import read_server_events
from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command

QUESTION = [{"role": "user", "content": "Rain?"}]
PENALTIES = {"top_k": 30, "min_p": 0.01, "repetition_penalty": 1.3, "frequency_penalty": 0.2}


@pytest.fixture
def replica(shared_station):
    return shared_station.replicas[0]


@pytest.fixture
def client(replica):
    # This base URL lacks "/v1".
    return openai.OpenAI(base_url=replica.url, api_key=replica.api_key, max_retries=0)


def run_reference(model, body):
    command = (get_binary_path(), "reference", "--model", model)
    return json.loads(run_command(*command, input_text=json.dumps(body)))


def test_chat_logprobs_spell_the_answer_and_rank_the_greedy_token_first(client):
    request = {"model": "any", "messages": QUESTION, "temperature": 0, "max_tokens": 40}
    request |= {"logprobs": True, "top_logprobs": 2, "logit_bias": {"256": -100}}
    [choice] = client.chat.completions.create(**request).choices
    entries = choice.logprobs.content
    text = b"".join(bytes(entry.bytes) for entry in entries).decode(errors="replace")
    assert text == choice.message.content
    for entry in entries:
        first, second = entry.top_logprobs
        assert 0 >= entry.logprob == first.logprob >= second.logprob
    chunks = client.chat.completions.create(**request, stream=True)
    assert [entry for chunk in chunks for entry in chunk.choices[0].logprobs.content] == entries


def test_compressed_body_is_named_as_the_cause(replica):
    body = gzip.compress(json.dumps(make_request()).encode())
    for headers, expected_status in [({"Content-Encoding": "gzip"}, 415), ({}, 400)]:
        reply = post_completion(replica, body, headers)
        assert reply.status == expected_status
        assert "compressed" in reply.body["error"]["message"]


def test_untidy_base_urls_reach_the_route(replica):
    for path in ("/models", "/v1/v1/models", "/v1//models", "//v1/models/"):
        assert call_api(replica, "GET", path).body["object"] == "list"


def test_validated_and_penalized_answers_survive_a_kill_and_replay(launch_station, tiny_model):
    station = launch_station("--coordinator-option", 'request_defaults={"presence_penalty": 0.5}')
    base = make_request(max_tokens=900, logprobs=2, stream=True, **PENALTIES)
    # The penalty puts the digit below the end token after about 900 repetitions.
    number_members = {
        "response_format": {"type": "json_schema", "json_schema": {"schema": {"type": "integer"}}},
        "logit_bias": {ord("7"): 100, 256: 50},
        "frequency_penalty": 0.03,
        "ignore_eos": False,
        "max_tokens": 4000,
    }
    bodies = [base, base | number_members]
    for body in bodies:
        with station.replicas[0].send_request("POST", "/v1/completions", body) as response:
            events = (event for event in read_server_events(response) if event.data is not None)
            head = Stream(response.headers["X-Request-Id"], [next(events) for _ in range(20)])
            station.signal_nodes(station.devices, signal.SIGSTOP, with_store_members=False)
        path = f"/v1/requests/{head.request_id}"
        record = station.replicas[0].fetch_json(path)
        assert record["state"] == "running"
        owner = station.coordinators[record["owner"]]
        survivor = station.replicas[(owner.id + 1) % 3]
        station.kill_nodes([owner])
        station.signal_nodes(station.devices, signal.SIGCONT, with_store_members=False)
        tail = resume_stream(survivor, head.request_id, len(head.events))
        stream = Stream(head.request_id, head.events + tail.events)

        expected = run_reference(tiny_model, body | {"presence_penalty": 0.5})
        assert stream.token_ids == expected["token_ids"]
        logprobs = [choice["logprobs"]["token_logprobs"] for choice in stream.choices]
        assert logprobs == [[pairs[0][1]] for pairs in expected["logprobs"]]
        assert run_reference(tiny_model, survivor.fetch_json(path)["request"]) == expected
        assert record["model_digest"] == survivor.fetch_json("/v1/models")["data"][0]["digest"]
        station.start_node(owner)
        wait_until(partial(station.has_joined, owner), "the restarted coordinator")
    assert stream.text.isdigit() and stream.choices[-1]["finish_reason"] == "stop"
