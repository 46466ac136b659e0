"""The completion API of a real station, as clients use it."""

import json
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import openai
import pytest

from load_tool.api_client import HttpStatusError, read_server_events
from load_tool.checker import compute_reference_answers
from load_tool.station import get_binary_path, run_command
from station_checks import run_checked_traffic

pytestmark = [pytest.mark.xdist_group("completions"), pytest.mark.sanitized]

SAMPLING = {"max_tokens": 40, "temperature": 0.7, "seed": 3}
EXTENSIONS = {"ignore_eos": True, "return_token_ids": True}
BODY = {"prompt": "When is wheat sown?"} | SAMPLING | EXTENSIONS


def make_openai_client(station):
    replica = station.replicas[0]
    return openai.OpenAI(base_url=f"{replica.url}/v1", api_key=replica.api_key, max_retries=0)


def send_json(replica, method, path, body=None, headers=None):
    with replica.send_request(method, path, body, headers) as response:
        return response.status, json.load(response)


def read_stream(replica, method, path, body=None, headers=None):
    with replica.send_request(method, path, body, headers) as response:
        assert response.status == 200
        events = [event for event in read_server_events(response) if event.data is not None]
        return response.getheader("X-Request-Id"), events


def test_openai_client_streams_a_completion(shared_station, tiny_model):
    client = make_openai_client(shared_station)
    [model] = client.models.list().data
    arguments = {"model": model.id, "prompt": BODY["prompt"], "extra_body": EXTENSIONS} | SAMPLING

    choices = [chunk.choices[0] for chunk in client.completions.create(stream=True, **arguments)]
    completion = client.completions.create(**arguments)

    token_ids = [token for choice in choices for token in choice.token_ids]
    assert [token_ids] == compute_reference_answers(tiny_model, [BODY])
    assert choices[-1].finish_reason == "length"
    assert "".join(choice.text for choice in choices) == completion.choices[0].text
    assert completion.usage.completion_tokens == 40


def test_openai_client_streams_a_chat(shared_station, tiny_model):
    body = {"model": "tiny", "messages": [{"role": "user", "content": "Hello"}]} | SAMPLING
    client = make_openai_client(shared_station)
    chunks = client.chat.completions.create(stream=True, extra_body=EXTENSIONS, **body)
    token_ids = [token for chunk in chunks for token in chunk.choices[0].token_ids]
    assert [token_ids] == compute_reference_answers(tiny_model, [body | EXTENSIONS])


def test_chosen_seed_is_returned_and_repeats_the_answer(shared_station, tiny_model):
    body = {key: value for key, value in BODY.items() if key != "seed"}
    completion = shared_station.replicas[1].fetch_json("/v1/completions", "POST", body)
    expected_answers = compute_reference_answers(tiny_model, [body | {"seed": completion["seed"]}])
    assert [completion["choices"][0]["token_ids"]] == expected_answers


def test_every_replica_resumes_a_stream_with_identical_events(shared_station):
    body = BODY | {"stream": True}
    request_id, events = read_stream(shared_station.replicas[0], "POST", "/v1/completions", body)
    for replica in shared_station.replicas:
        path = f"/v1/requests/{request_id}/stream"
        _, resumed_events = read_stream(replica, "GET", path, headers={"Last-Event-ID": "17"})
        assert resumed_events == [event for event in events if event.id is None or event.id > 17]


def test_idempotency_key_names_one_request_on_every_replica(shared_station):
    def submit_request(replica, body=BODY):
        return send_json(replica, "POST", "/v1/completions", body, {"Idempotency-Key": "key-1"})

    with ThreadPoolExecutor() as executor:
        responses = list(executor.map(submit_request, shared_station.replicas))
    assert responses == [(200, responses[0][1])] * 3
    assert submit_request(shared_station.replicas[0], BODY | {"seed": 4})[0] == 409


def test_cancellation_on_another_replica_ends_the_stream_with_an_error(shared_station):
    first, second, third = shared_station.replicas
    body = BODY | {"stream": True, "max_tokens": 8000}
    with first.send_request("POST", "/v1/completions", body) as response:
        path = f"/v1/requests/{response.getheader('X-Request-Id')}"
        second.fetch_json(path, "DELETE")
        *_, last_event = (event for event in read_server_events(response) if event.data)
    assert json.loads(last_event.data)["error"]["code"] == "request_cancelled"
    assert third.fetch_json(path)["state"] == "cancelled"


def test_invalid_requests_get_clear_errors_while_others_continue(shared_station):
    replica = shared_station.replicas[0]
    with run_checked_traffic(shared_station, client_count=3) as traffic:
        for body, expected_text in [
            (b'{"prompt": ', "JSON"),
            (b"[" * 100_000, "JSON"),
            (BODY | {"prompt": [1, 512]}, "512"),
            (BODY | {"prompt": [1] * 9000}, "8192"),
            (BODY | {"prompt": []}, "prompt"),
            (BODY | {"temperature": -1}, "temperature"),
            (BODY | {"frequency_penalty": 2.5}, "frequency_penalty"),
        ]:
            status, response = send_json(replica, "POST", "/v1/completions", body)
            assert status == 400
            assert expected_text in response["error"]["message"]
        assert send_json(replica, "GET", "/v1/requests/unknown")[0] == 404
        traffic.wait_for_tokens()


@pytest.mark.parametrize("path", ["/v1/status", "/v1/models", "/v1/requests/1"])
def test_wrong_api_key_is_rejected(shared_station, path):
    with pytest.raises(HttpStatusError, match="HTTP 401"):
        replace(shared_station.replicas[0], api_key="wrong").fetch_json(path)


def test_ask_and_status_commands(shared_station, tiny_model):
    codedlm, location = get_binary_path(), ("--directory", shared_station.directory)
    answer = run_command(
        *(codedlm, "ask", *location, "--raw", "--json", "--ignore-eos", BODY["prompt"]),
        *("--seed", 3, "--temperature", 0.7, "--max-tokens", 40),
    )
    assert [json.loads(answer)["token_ids"]] == compute_reference_answers(tiny_model, [BODY])
    status = json.loads(run_command(codedlm, "status", *location, "--json"))
    assert [device["state"] for device in status["devices"]].count("unavailable") == 0
    assert sum(coordinator["is_leader"] for coordinator in status["coordinators"]) == 1
