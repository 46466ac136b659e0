"""A client gets what the model wrote, or an error, on a station and in the reference."""

import json
import subprocess

import jsonschema
import openai
import pytest
from pydantic import BaseModel

from api_support import call_api, collect_stream, resume_stream
from load_tool.station import get_binary_path
from scripted_model import ScriptedModel
from station_checks import run_module_station

# Each continues the opening of its request.
OBJECT_SCRIPTS = [
    ['lows": [', "-18, -17", ", -20]\n}"],
    ['lows": [1, 4, 6, 9]', "\n}\n"],
    ['lows": [], "crop": "', b"\xe5\xb0", b'\x8f\xe9\xba\xa6"}'],
    ['lows": ["-18"]}'],
    ['lows": [1,200]}', ", unless it rains"],
    ['crop": "maize"}'],
]
LIST_SCRIPT = [" [-", "18, -17, -20]", "\n} "]
ARGUMENTS = '{"serial":89014103211118510721, "dose": 2.50e-4}'
NAMED_CALL_SCRIPT = [" " + ARGUMENTS, "}]</tool_call>"]
MISFIT_CALL_SCRIPT = [' {"dose": 12}', "}]</tool_call>"]
CALL = f'<tool_call>{{"name": "spray", "args": {ARGUMENTS}}}</tool_call>'
PARALLEL_SCRIPT = ["Größe", ":\n" + CALL[:5], CALL[5:], "\n" + CALL]
UNOFFERED_SCRIPT = ["So:" + CALL, '<tool_call>{"name": "sow", ', '"arguments": {}}</tool_call>']
MODEL = ScriptedModel(
    [
        *OBJECT_SCRIPTS,
        *(LIST_SCRIPT, NAMED_CALL_SCRIPT, MISFIT_CALL_SCRIPT, PARALLEL_SCRIPT, UNOFFERED_SCRIPT),
    ]
)

OBJECT_OPENING = '{\n  "'
LIST_SCHEMA = {"type": "array", "items": {"type": "integer"}, "maxItems": 3}
OBJECT_SCHEMA = {"type": "object", "properties": {"lows": LIST_SCHEMA}, "required": ["lows"]}
PARAMETERS = {"type": "object", "properties": {"dose": {"maximum": 10}}, "required": ["dose"]}
TOOLS = [{"type": "function", "function": {"name": "spray", "parameters": PARAMETERS}}]
NAMED_CHOICE = {"type": "function", "function": {"name": "spray"}}
QUESTION = [{"role": "user", "content": "Frost?"}]


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    return MODEL.create_model(tmp_path_factory.mktemp("models"))


@pytest.fixture(scope="module")
def station(model, tmp_path_factory):
    yield from run_module_station(model, tmp_path_factory)


@pytest.fixture
def replicas(station):
    return station.replicas


@pytest.fixture
def client(replicas):
    # This base URL lacks "/v1".
    return openai.OpenAI(base_url=replicas[0].url, api_key=replicas[0].api_key, max_retries=0)


def make_chat(script, **members):
    body = {"model": "any", "messages": QUESTION, "logit_bias": MODEL.make_bias(script), "seed": 1}
    return body | members


def make_response_format(schema):
    return {"type": "json_schema", "json_schema": {"name": "answer", "schema": schema}}


def run_reference(model, bodies):
    process = subprocess.run(
        [get_binary_path(), "reference", "--model", model],
        input="\n".join(map(json.dumps, bodies)),
        capture_output=True,
        text=True,
    )
    lines = [json.loads(line) for line in process.stdout.splitlines()]
    assert (process.returncode != 0) == any("error" in line for line in lines)
    return lines


def fetch_consistent_answer(replicas, model, body):
    """Returns the whole reply and the stored request, after comparing all ways to read them."""
    whole = call_api(replicas[0], "POST", "/v1/chat/completions", body)
    with replicas[1].send_request("POST", "/v1/chat/completions", body | {"stream": True}) as reply:
        stream = collect_stream(reply)
    for offset in range(len(stream.choices)):
        resumed = resume_stream(replicas[2], stream.request_id, offset)
        assert resumed.events == stream.events[offset:]
    record = replicas[2].fetch_json(f"/v1/requests/{stream.request_id}")
    replay = call_api(replicas[2], "POST", "/v1/completions", record["request"])
    references = run_reference(model, [body, record["request"]])
    assert [reference["token_ids"] for reference in references] == [record["token_ids"]] * 2

    calls = [call for choice in stream.choices for call in choice["delta"].get("tool_calls", [])]
    finish_reasons = [choice["finish_reason"] for choice in stream.choices]
    if whole.status == 200:
        [choice] = whole.body["choices"]
        content = choice["message"]["content"] or ""
        assert "".join(chunk["delta"]["content"] for chunk in stream.choices) == content
        assert record["text"] == replay.body["choices"][0]["text"] == content
        assert [call["function"] for call in calls] == [
            call["function"] for call in choice["message"].get("tool_calls", [])
        ]
        assert finish_reasons == [None] * (len(finish_reasons) - 1) + [choice["finish_reason"]]
        assert not any("error" in reference for reference in references)
    else:
        error = whole.body["error"]
        assert (whole.status, error["code"], record["state"]) == (422, "invalid_answer", "refused")
        assert json.loads(stream.events[-1].data)["error"] == replay.body["error"] == error
        assert not any(finish_reasons) and not calls and "tool_calls" not in record
        assert not any("tool_call" in choice["delta"]["content"] for choice in stream.choices)
        assert all(item["error"]["message"].endswith(error["message"]) for item in references)
    return whole, record


def is_valid_text(schema, text):
    try:
        return jsonschema.Draft202012Validator(schema).is_valid(json.loads(text))
    except json.JSONDecodeError:
        return False


def test_answer_is_the_models_text_unless_an_independent_validator_rejects_it(replicas, model):
    statuses = []
    for script in OBJECT_SCRIPTS:
        tokens = (token if isinstance(token, bytes) else token.encode() for token in script)
        text = OBJECT_OPENING + b"".join(tokens).decode()
        body = make_chat(script, response_format=make_response_format(OBJECT_SCHEMA))
        whole, record = fetch_consistent_answer(replicas, model, body)
        assert record["text"] == text
        assert (whole.status == 200) == is_valid_text(OBJECT_SCHEMA, text)
        statuses.append(whole.status)
    assert statuses == [200, 422, 200, 422, 422, 422]


def test_value_that_is_no_object_is_delivered_without_its_wrapper(replicas, model):
    body = make_chat(LIST_SCRIPT, response_format=make_response_format(LIST_SCHEMA))
    whole, _ = fetch_consistent_answer(replicas, model, body)
    assert whole.body["choices"][0]["message"]["content"] == "[-18, -17, -20]"
    truncated, record = fetch_consistent_answer(replicas, model, body | {"max_tokens": 1})
    assert (truncated.body["choices"][0]["finish_reason"], record["text"]) == ("length", "[-")


def test_parallel_calls_keep_their_spelling_and_logprobs_list_only_the_content(replicas, model):
    body = make_chat(PARALLEL_SCRIPT, tools=TOOLS, logprobs=True)
    [choice] = fetch_consistent_answer(replicas, model, body)[0].body["choices"]
    assert (choice["message"]["content"], choice["finish_reason"]) == ("Größe:", "tool_calls")
    calls = choice["message"]["tool_calls"]
    assert [call["function"] for call in calls] == [{"name": "spray", "arguments": ARGUMENTS}] * 2
    assert [entry["token"] for entry in choice["logprobs"]["content"]] == PARALLEL_SCRIPT[:2]


@pytest.mark.parametrize(
    ("script", "members", "cause"),
    [
        (UNOFFERED_SCRIPT, {}, "does not offer"),
        (PARALLEL_SCRIPT, {"parallel_tool_calls": False}, "has 2 tool calls"),
        (MISFIT_CALL_SCRIPT, {"tool_choice": NAMED_CHOICE}, "12 at #/dose"),
        (UNOFFERED_SCRIPT, {"max_tokens": 2}, "reached max_tokens"),
    ],
)
def test_no_call_is_delivered_unless_all_are_valid(replicas, model, script, members, cause):
    body = make_chat(script, tools=TOOLS, **members)
    whole, record = fetch_consistent_answer(replicas, model, body)
    assert cause in whole.body["error"]["message"]
    assert script[0] in record["text"]


def test_sdk_parses_an_answer_and_raises_for_an_invalid_stream(client):
    class Forecast(BaseModel):
        lows: list[int]

    request = make_chat(OBJECT_SCRIPTS[0], response_format=Forecast)
    [choice] = client.chat.completions.parse(**request).choices
    assert choice.message.parsed == Forecast(lows=[-18, -17, -20])
    request = make_chat(OBJECT_SCRIPTS[3], response_format=Forecast)
    with (
        pytest.raises(openai.APIError, match="breaks the keyword 'type'"),
        client.chat.completions.stream(**request) as stream,
    ):
        stream.get_final_completion()


@pytest.mark.parametrize("tool_choice", ["required", NAMED_CHOICE])
def test_sdk_gets_a_forced_call_and_returns_its_result(client, tool_choice):
    request = make_chat(NAMED_CALL_SCRIPT, tools=TOOLS, tool_choice=tool_choice)
    [choice] = client.chat.completions.create(**request).choices
    [call] = choice.message.tool_calls
    assert (choice.finish_reason, choice.message.content) == ("tool_calls", None)
    assert (call.function.name, call.function.arguments) == ("spray", ARGUMENTS)

    with client.chat.completions.stream(**request) as stream:
        [streamed] = stream.get_final_completion().choices
    assert streamed.finish_reason == "tool_calls"
    assert [entry.function.arguments for entry in streamed.message.tool_calls] == [ARGUMENTS]

    result = {"role": "tool", "tool_call_id": call.id, "content": "done"}
    request = make_chat(LIST_SCRIPT, tools=TOOLS, messages=[*QUESTION, choice.message, result])
    [reply] = client.chat.completions.create(**request).choices
    assert (reply.message.content, reply.message.tool_calls) == ("".join(LIST_SCRIPT), None)
