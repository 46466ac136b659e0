"""An answer is valid for its schema or ends with an error, on a station and in the reference."""

import json
import subprocess

import jsonschema
import pytest

from api_support import call_api, make_request, post_completion, stream_completion
from load_tool.station import get_binary_path

END_TOKEN = 256
LETTER = {"enum": ["a", "b", "ñ"]}
SCHEMAS = [
    {"type": "number", "minimum": 1},
    {"type": "array", "items": LETTER, "uniqueItems": True, "minItems": 2, "maxItems": 3},
    {"type": "array", "items": {"type": "boolean"}, "contains": {"const": True}, "maxItems": 2},
    {"type": "string", "pattern": "^[a-cñ]{2}$", "not": {"pattern": "a"}},
    {"oneOf": [LETTER, {"enum": ["a", "c"]}]},
    {
        "type": "object",
        "properties": {"x": LETTER, "y": LETTER, "z": {"type": "boolean", "unit": "kg"}},
        "required": ["z"],
        "dependentSchemas": {"y": {"properties": {"z": {"const": True}}}},
        "additionalProperties": False,
    },
]


def make_schema_request(schema, seed=1):
    response_format = {"type": "json_schema", "json_schema": {"schema": schema}}
    return make_request(
        response_format=response_format,
        seed=seed,
        prompt=f"Plot {seed}",
        max_tokens=200,
        ignore_eos=False,
    )


def make_biases(schema, seed):
    """The mask neither chooses a pattern's characters nor cuts a value, as random weights need."""
    if "pattern" not in schema:
        # A newline ends a number, and the mask replaces a UTF-8 lead byte after a lookahead.
        return {"logit_bias": {ord("\n") if schema.get("type") == "number" else 0xC4: 100}}
    # The penalty puts each letter below the end token after its first use.
    letter_biases = dict.fromkeys(b"ab" if seed % 2 else b"bc", 100)
    return {"logit_bias": letter_biases | {END_TOKEN: 75}, "repetition_penalty": 2}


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


def is_valid_text(schema, text):
    try:
        return jsonschema.Draft202012Validator(schema).is_valid(json.loads(text))
    except json.JSONDecodeError:
        return False


@pytest.mark.parametrize("schema", SCHEMAS)
def test_answer_is_an_error_exactly_if_an_independent_validator_rejects_it(
    shared_station, tiny_model, schema
):
    replica = shared_station.replicas[0]
    bodies = [make_schema_request(schema, seed) | make_biases(schema, seed) for seed in range(100)]
    cases = sorted(
        zip(bodies, run_reference(tiny_model, bodies), strict=True),
        key=lambda case: "error" in case[1],
    )
    verdicts = set()
    for body, expected in cases[:6] + cases[-6:]:
        stream = stream_completion(replica, body)
        is_valid = is_valid_text(schema, stream.text)
        verdicts.add(is_valid)
        assert stream.token_ids == expected["token_ids"]
        assert ("error" not in expected) == is_valid
        if is_valid:
            assert stream.choices[-1]["finish_reason"] == "stop"
            continue
        assert not any(choice["finish_reason"] for choice in stream.choices)
        error = json.loads(stream.events[-1].data)["error"]
        assert error["code"] == "invalid_answer"
        assert expected["error"]["message"].endswith(error["message"])
        whole = post_completion(replica, body)
        assert (whole.status, whole.body["error"]) == (422, error)
    assert verdicts == {True, False}


def test_refused_comma_ends_a_number_unless_a_digit_follows(shared_station, tiny_model):
    replica = shared_station.replicas[0]
    request = make_schema_request({"type": "array", "items": {"type": "number"}, "maxItems": 1})
    request |= {"logit_bias": dict.fromkeys(b"7,", 100), "temperature": 2, "logprobs": 0}
    bodies = [request | {"seed": seed} for seed in range(64)]
    outcomes = set()
    for body, expected in zip(bodies, run_reference(tiny_model, bodies), strict=True):
        stream = stream_completion(replica, body)
        assert stream.token_ids == expected["token_ids"]
        # A comma before the first digit, as in ",7", is a part of the number too.
        assert stream.text.endswith(("7,", "[,")) == ("error" in expected)
        outcomes.add((stream.text[-2:], post_completion(replica, body).status))
    assert {("7]", 200), ("7,", 422)} <= outcomes


def test_thousands_separator_is_dropped_as_in_the_reference(shared_station, tiny_model):
    replica = shared_station.replicas[0]
    schema = {"properties": {"n": {"type": "integer"}}, "required": ["n"]}
    request = make_schema_request(schema | {"type": "object", "additionalProperties": False})
    request |= {"logit_bias": dict.fromkeys(b"7,", 100), "temperature": 2, "logprobs": 2}
    bodies = [request | {"seed": seed} for seed in range(400)]
    cases = list(zip(bodies, run_reference(tiny_model, bodies), strict=True))
    # A run of digits that a comma interrupts is compared with its replacement, and can differ.
    compared = [case for case in cases if "meant" in case[1].get("error", {}).get("message", "")]
    finished = [case for case in cases if "error" not in case[1]]
    finished.sort(key=lambda case: -case[1]["token_ids"].count(ord("7")))
    assert compared and finished
    for body, expected in compared[:4] + finished[:8]:
        stream = stream_completion(replica, body)
        assert stream.token_ids == expected["token_ids"]
        assert ("invalid_answer" in stream.events[-1].data) == ("error" in expected)


def test_grammar_that_needs_too_much_work_fails_at_the_same_token_as_in_the_reference(
    shared_station, tiny_model
):
    alternatives = {"anyOf": [{"type": "array", "items": {"$ref": "#"}, "minItems": 1}] * 2000}
    alternatives["anyOf"].append({"type": "null"})
    bias = {ord("["): 100}  # A preset's first 256 tokens are the bytes.
    body = make_schema_request(alternatives) | {"logit_bias": bias, "max_tokens": 2000}
    stream = stream_completion(shared_station.replicas[0], body)
    assert "too complex" in json.loads(stream.events[-1].data)["error"]["message"]
    assert stream.token_ids == run_reference(tiny_model, [body])[0]["token_ids"]


def test_stored_request_names_its_mask_rules(shared_station, tiny_model):
    replica = shared_station.replicas[0]
    stream = stream_completion(replica, make_schema_request(LETTER))
    replay = call_api(replica, "GET", f"/v1/requests/{stream.request_id}").body["request"]
    assert replay["mask_version"] == 3
    same, older = run_reference(tiny_model, [replay, replay | {"mask_version": 2}])
    assert same["token_ids"] == stream.token_ids
    assert "mask_version" in older["error"]["message"]


def test_stream_has_no_call_that_breaks_its_schema(shared_station):
    replica = shared_station.replicas[0]
    schema = {
        "properties": {"is_dry": {"type": "boolean"}},
        "required": ["is_dry"],
        "additionalProperties": False,
        "not": {"properties": {"is_dry": {"const": False}}},
    }
    body = {
        "messages": [{"role": "user", "content": "Rain?"}],
        "tools": [{"type": "function", "function": {"name": "record", "parameters": schema}}],
        "tool_choice": {"type": "function", "function": {"name": "record"}},
        "seed": 1,
    }
    for letter, expected_status in (("t", 200), ("f", 422)):
        # The mask replaces the control character, and prefers the letter.
        request = body | {"logit_bias": {1: 100, ord(letter): 50}}
        assert call_api(replica, "POST", "/v1/chat/completions", request).status == expected_status
        request["stream"] = True
        with replica.send_request("POST", "/v1/chat/completions", request) as response:
            path = f"/v1/requests/{response.headers['X-Request-Id']}"
            stream_text = response.read().decode()
        assert ('"tool_calls":[' in stream_text) == (expected_status == 200)
        assert ("invalid_answer" in stream_text) == (expected_status == 422)
        assert ("false" in replica.fetch_json(path)["text"]) == (expected_status == 422)
