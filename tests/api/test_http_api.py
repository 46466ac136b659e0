"""The documented HTTP behaviour of a healthy station."""

import json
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
    stream_completion,
)

pytestmark = [
    pytest.mark.xdist_group("http_api"),
    pytest.mark.filterwarnings("ignore:deprecated"),  # The openai client says so of completions.
]


@pytest.fixture
def replicas(shared_station):
    return shared_station.replicas


@pytest.fixture
def client(replicas):
    url, key = replicas[0].url, replicas[0].api_key
    with openai.OpenAI(base_url=f"{url}/v1", api_key=key, max_retries=0) as openai_client:
        yield openai_client


def test_streamed_and_whole_answers_equal_the_reference(replicas, tiny_model):
    body = make_request()
    stream = stream_completion(replicas[0], body)
    whole = post_completion(replicas[1], body).body

    assert stream.token_ids == compute_reference_tokens(tiny_model, body)
    assert whole["choices"][0]["token_ids"] == stream.token_ids
    assert whole["choices"][0]["text"] == stream.text
    assert [event.id for event in stream.events] == [*range(1, 41), 40]
    assert [choice["finish_reason"] for choice in stream.choices] == [None] * 39 + ["length"]
    assert stream.events[-1].data == "[DONE]"


def test_missing_seed_is_returned_and_reproduces_the_answer(replicas):
    first, second = (post_completion(replicas[0], make_request(seed=None)).body for _ in range(2))
    repeated = post_completion(replicas[1], make_request(seed=first["seed"])).body
    assert first["seed"] != second["seed"]
    assert repeated["choices"] == first["choices"]


def test_stop_string_is_removed_and_resuming_anywhere_repeats_the_events(replicas):
    text = stream_completion(replicas[0], make_request()).text
    stop = text[len(text) // 2 :][:9]
    stream = stream_completion(replicas[0], make_request(stop=["never", stop]))
    assert stream.text == text[: text.index(stop)]
    assert stream.choices[-1]["finish_reason"] == "stop"

    token_count = len(stream.token_ids)
    for offset in range(token_count):
        resumed = resume_stream(replicas[offset % 3], stream.request_id, offset)
        assert resumed.events == stream.events[offset:]
    ending = resume_stream(replicas[1], stream.request_id, token_count)
    assert (ending.text, ending.token_ids, ending.choices[0]["finish_reason"]) == ("", [], "stop")
    assert ending.events[-1].data == "[DONE]"

    for invalid_id in (str(token_count + 1), "-1", "x"):
        path = f"/v1/requests/{stream.request_id}/stream"
        reply = call_api(replicas[2], "GET", path, headers={"Last-Event-ID": invalid_id})
        assert (reply.status, reply.body["error"]["param"]) == (400, "Last-Event-ID")


def test_end_token_is_returned_but_has_no_text(replicas):
    body = make_request(max_tokens=8000, ignore_eos=False, temperature=2)
    stream = stream_completion(replicas[0], body)
    assert stream.token_ids.index(256) == len(stream.token_ids) - 1
    assert stream.choices[-1]["finish_reason"] == "stop"


def test_idempotency_key_resolves_to_one_request_on_any_replica(replicas):
    headers = {"Idempotency-Key": "one request"}
    body = make_request(seed=None)
    first = post_completion(replicas[0], body, headers)
    reordered_body = json.dumps(dict(reversed(body.items())), indent=2).encode()
    assert post_completion(replicas[1], reordered_body, headers).body == first.body
    assert post_completion(replicas[2], body | {"max_tokens": 3}, headers).status == 409
    assert first.headers["X-Request-Id"] == first.body["id"]


@pytest.mark.parametrize("event_id", ["1", "41", "x"])
@pytest.mark.parametrize("has_key", [False, True])
def test_last_event_id_never_starts_a_new_stream(replicas, event_id, has_key):
    def fetch_request_ids():
        return {request["id"] for request in replicas[0].fetch_json("/v1/requests")["data"]}

    request_ids = fetch_request_ids()
    headers = {"Last-Event-ID": event_id}
    if has_key:
        headers["Idempotency-Key"] = f"unused {event_id}"
    reply = post_completion(replicas[0], make_request(stream=True), headers)
    assert (reply.status, reply.body["error"]["param"]) == (400, "Last-Event-ID")
    assert fetch_request_ids() <= request_ids
    assert post_completion(replicas[0], make_request(), headers).status == 200


def test_last_event_id_resumes_a_submission_with_a_repeated_idempotency_key(replicas):
    def read_events(replica, event_id):
        headers = {"Idempotency-Key": "resumed", "Last-Event-ID": event_id}
        body = make_request(stream=True, seed=None)
        with replica.send_request("POST", "/v1/completions", body, headers) as response:
            return collect_stream(response).events

    events = read_events(replicas[0], "0")
    assert len(events) == 41
    assert read_events(replicas[1], "17") == events[17:]


@pytest.mark.parametrize(
    "number", ["10000000000000000000000{}", "0.10000000000000000000{}", "{}e-400"]
)
def test_idempotency_key_distinguishes_numbers_that_round_to_one_double(replicas, number):
    def post_limit(replica, digit, indent=None):
        parameters = {"type": "object", "properties": {"id": {"maximum": "NUMBER"}}}
        body = {
            "messages": [{"role": "user", "content": "Hi \ud83d"}],
            "tools": [{"type": "function", "function": {"name": "f", "parameters": parameters}}],
            "max_tokens": 20,
            "seed": 1,
        }
        text = json.dumps(body, indent=indent, sort_keys=bool(indent))
        data = text.replace('"NUMBER"', number.format(digit)).encode()
        return call_api(replica, "POST", "/v1/chat/completions", data, {"Idempotency-Key": number})

    first = post_limit(replicas[0], 1)
    assert first.status == 200
    assert post_limit(replicas[1], 1, indent=2).body == first.body
    assert post_limit(replicas[2], 2).status == 409


def test_cancel_on_another_replica_ends_the_stream_with_an_error(replicas):
    with replicas[0].send_request("POST", "/v1/completions", LONG_REQUEST) as response:
        path = "/v1/requests/" + response.headers["X-Request-Id"]
        assert replicas[1].fetch_json(path, "DELETE")["state"] == "cancelled"
        stream = collect_stream(response)
    assert json.loads(stream.events[-1].data)["error"]["code"] == "request_cancelled"
    assert not any(choice["finish_reason"] for choice in stream.choices)
    state = replicas[2].fetch_json(path)
    assert (state["state"], state["text"]) == ("cancelled", stream.text)


@pytest.mark.parametrize(
    ("body", "expected_parameter", "expected_text"),
    [
        (b'{"prompt": ', None, "invalid JSON"),
        (b'{"prompt": "\xff"}', None, "UTF-8"),
        (b'{"prompt": ' + b"[" * 100_000, None, "nested"),
        ({"prompt": [1, 512]}, "prompt", "unknown token id 512"),
        ({"prompt": "a" * 9000}, "prompt", "8192"),
        ({"prompt": "a", "max_tokens": 8192, "ignore_eos": True}, "max_tokens", "leaves 8191"),
        ({"prompt": "a", "typical_p": 0.5}, "typical_p", "not implemented"),
    ],
    ids=lambda value: str(value)[:20],
)
def test_invalid_request_gets_an_error_that_names_the_cause(
    replicas, body, expected_parameter, expected_text
):
    reply = post_completion(replicas[0], body)
    assert (reply.status, reply.body["error"]["param"]) == (400, expected_parameter)
    assert expected_text in reply.body["error"]["message"]


def test_routing_and_size_errors_have_the_openai_shape(replicas):
    for method, path, body, expected_status in [
        ("GET", "/v1/nothing", None, 404),
        ("GET", "/v1/requests/unknown", None, 404),
        ("GET", "/v1/evidence/..%2Fapi-key", None, 404),
        ("GET", "/v1/completions", None, 405),
        ("POST", "/v1/completions", b" " * (3 << 20), 413),
    ]:
        reply = call_api(replicas[0], method, path, body)
        assert reply.status == expected_status
        assert set(reply.body["error"]) == {"message", "type", "param", "code"}


def test_only_health_and_metrics_need_no_key(replicas):
    stranger = replace(replicas[0], api_key="cdlm-user-unknown")
    for path in ("/v1/status", "/v1/models", "/v1/keys", "/v1/requests/x/stream"):
        assert call_api(stranger, "GET", path).status == 401
    assert post_completion(stranger, make_request()).status == 401
    assert stranger.fetch_json("/healthz") == {"status": "ready"}
    assert stranger.fetch_metrics()["codedlm_device_bytes_received_total"] >= 0


def test_user_keys_isolate_requests_and_are_revoked_on_every_replica(replicas):
    def create_user(name):
        key = replicas[0].fetch_json("/v1/keys", "POST", {"user": name})["key"]
        return [replace(replica, api_key=key) for replica in replicas]

    owner, other = create_user("owner"), create_user("other")
    headers = {"Idempotency-Key": "shared"}
    request_id = post_completion(owner[1], make_request(), headers).body["id"]
    assert post_completion(other[1], make_request(seed=8), headers).body["id"] != request_id

    path = f"/v1/requests/{request_id}"
    for method, target in [("GET", path), ("GET", path + "/stream"), ("DELETE", path)]:
        assert call_api(other[2], method, target).status == 404
    assert owner[2].fetch_json(path) == replicas[2].fetch_json(path)
    for target in ("/v1/keys", "/v1/evidence/file"):
        assert call_api(owner[0], "GET", target).status == 403
    for name, expected_status in [("owner", 409), ("admin", 400), ("a/b", 400)]:
        assert call_api(replicas[0], "POST", "/v1/keys", {"user": name}).status == expected_status
    reply = call_api(replicas[0], "POST", "/v1/keys", {"user": "guest", "expires_in": 60})
    assert (reply.status, reply.body["error"]["param"]) == (400, "expires_in")

    replicas[0].fetch_json("/v1/keys/owner", "DELETE")
    assert [call_api(replica, "GET", path).status for replica in owner] == [401] * 3
    assert create_user("owner")[2].fetch_json(path)["state"] == "completed"


def test_openai_client_streams_a_completion(client):
    parameters = {"model": "any", "prompt": "Hello", "max_tokens": 12, "seed": 1}
    chunks = list(client.completions.create(**parameters, stream=True))
    whole = client.completions.create(**parameters, n=1, best_of=1, echo=False, logit_bias={})
    assert "".join(chunk.choices[0].text for chunk in chunks) == whole.choices[0].text != ""


def test_openai_client_chats(client):
    [model] = client.models.list()
    assert client.models.retrieve(model.id).id == model.id
    parameters = {
        "model": model.id,
        "messages": [
            {"role": "developer", "content": "Be brief."},
            {"role": "user", "content": [{"type": "text", "text": "Rain? " * 40}]},
        ],
        "max_completion_tokens": 10,
        "seed": 1,
        "presence_penalty": 0,
        "extra_body": {"ignore_eos": True},
    }
    whole = client.chat.completions.create(**parameters)
    options = {"include_usage": True}
    with client.chat.completions.stream(**parameters, stream_options=options) as stream:
        stream.until_done()
        streamed = stream.current_completion_snapshot
    assert streamed.choices[0].message.content == whole.choices[0].message.content
    assert streamed.choices[0].message.role == "assistant"
    assert streamed.usage.completion_tokens == whole.usage.completion_tokens == 10
    assert whole.usage.prompt_tokens_details.cached_tokens == 0


def test_openai_client_raises_typed_errors(client):
    with pytest.raises(openai.BadRequestError) as error:
        client.completions.create(
            model="any", prompt="a", max_tokens=9000, extra_body={"ignore_eos": True}
        )
    assert (error.value.code, error.value.param) == ("context_length_exceeded", "max_tokens")
    with pytest.raises(openai.AuthenticationError):
        client.with_options(api_key="wrong").models.list()
    with pytest.raises(openai.NotFoundError):
        client.models.retrieve("missing")
