"""Every parameter of the installed SDKs is implemented, ignored or refused as such."""

import copy
import json
import subprocess

import pytest
from anthropic.types import beta
from openai.types import chat, completion_create_params, responses
from openai.types.chat import completion_create_params as chat_create_params
from openai.types.shared_params import FunctionDefinition
from openai.types.shared_params.response_format_json_schema import JSONSchema

from api_support import call_api
from load_tool.checker import compute_reference_answers
from load_tool.station import get_binary_path

CHAT = {"messages": [{"role": "user", "content": "When is rye sown?"}], "max_tokens": 4, "seed": 3}


@pytest.mark.parametrize(
    ("module", "body"), [(chat_create_params, CHAT), (completion_create_params, {"prompt": "Rye"})]
)
def test_no_parameter_of_the_sdk_is_unknown(tiny_model, module, body):
    def is_unknown(name):
        result = subprocess.run(
            [get_binary_path(), "reference", "--model", tiny_model],
            input=json.dumps(body | {name: {"member": 1}}),
            capture_output=True,
            text=True,
        )
        return "is not a parameter" in result.stdout + result.stderr

    names = ["misspelled", *module.CompletionCreateParamsBase.__annotations__]
    assert list(filter(is_unknown, names)) == ["misspelled"]


def test_cache_parameters_do_not_change_the_answer(tiny_model):
    part = {"type": "text", "text": "When is rye sown?", "prompt_cache_breakpoint": {"ttl": "30m"}}
    changes = {
        "messages": [{"role": "user", "content": [part]}],
        "prompt_cache_options": {"mode": "explicit"},
        "prompt_cache_key": "a",
        "cache_salt": "b",
        "safety_identifier": "c",
        "user": {"id": "d"},
    }
    expected, actual = compute_reference_answers(tiny_model, [CHAT, CHAT | changes])
    assert actual == expected


TEXT_PART = {"type": "text", "text": "Rye?"}
FUNCTION = {"name": "f", "arguments": "{}"}
BODIES = {
    "/v1/chat/completions": {
        "messages": [
            {"role": "user", "content": [TEXT_PART]},
            {"role": "assistant", "tool_calls": [{"id": "1", "function": FUNCTION}]},
            {"role": "tool", "tool_call_id": "1", "content": "7"},
        ],
        "tools": [{"type": "function", "function": {"name": "f"}}],
        "response_format": {"type": "json_schema", "json_schema": {"schema": {}}},
        "max_tokens": 1,
    },
    "/v1/responses/input_tokens": {
        "input": [
            {"role": "user", "content": [TEXT_PART | {"type": "input_text"}]},
            {"role": "assistant", "content": [TEXT_PART | {"type": "output_text"}]},
            {"type": "function_call", "call_id": "1"} | FUNCTION,
            {"type": "function_call_output", "call_id": "1", "output": "7"},
        ],
        "tools": [{"type": "function", "name": "f"}],
        "text": {"format": {"type": "json_schema", "schema": {}}},
    },
    "/v1/messages/count_tokens": {
        "messages": [
            {"role": "user", "content": [TEXT_PART]},
            {
                "role": "assistant",
                "content": [
                    {"type": "thinking", "thinking": "Hm"},
                    {"type": "tool_use", "id": "1", "name": "f", "input": {}},
                ],
            },
            {"role": "user", "content": [{"type": "tool_result", "tool_use_id": "1"}]},
        ],
        "tools": [{"name": "f"}],
    },
}
CHAT_PATH, RESPONSES_PATH, MESSAGES_PATH = BODIES
SDK_OBJECTS = [
    (CHAT_PATH, "messages.0", chat.ChatCompletionUserMessageParam),
    (CHAT_PATH, "messages.0.content.0", chat.ChatCompletionContentPartTextParam),
    (CHAT_PATH, "messages.1", chat.ChatCompletionAssistantMessageParam),
    (CHAT_PATH, "messages.1.tool_calls.0", chat.ChatCompletionMessageFunctionToolCallParam),
    (CHAT_PATH, "messages.2", chat.ChatCompletionToolMessageParam),
    (CHAT_PATH, "tools.0.function", FunctionDefinition),
    (CHAT_PATH, "response_format.json_schema", JSONSchema),
    (RESPONSES_PATH, "", responses.response_create_params.ResponseCreateParamsBase),
    (RESPONSES_PATH, "input.0", responses.EasyInputMessageParam),
    (RESPONSES_PATH, "input.0.content.0", responses.ResponseInputTextParam),
    (RESPONSES_PATH, "input.1", responses.ResponseOutputMessageParam),
    (RESPONSES_PATH, "input.1.content.0", responses.ResponseOutputTextParam),
    (RESPONSES_PATH, "input.2", responses.ResponseFunctionToolCallParam),
    (RESPONSES_PATH, "input.3", responses.response_input_item_param.FunctionCallOutput),
    (RESPONSES_PATH, "tools.0", responses.FunctionToolParam),
    (RESPONSES_PATH, "text.format", responses.ResponseFormatTextJSONSchemaConfigParam),
    (MESSAGES_PATH, "", beta.message_create_params.MessageCreateParamsBase),
    (MESSAGES_PATH, "messages.0.content.0", beta.BetaTextBlockParam),
    (MESSAGES_PATH, "messages.1.content.0", beta.BetaThinkingBlockParam),
    (MESSAGES_PATH, "messages.1.content.1", beta.BetaToolUseBlockParam),
    (MESSAGES_PATH, "messages.2.content.0", beta.BetaToolResultBlockParam),
    (MESSAGES_PATH, "tools.0", beta.BetaToolParam),
]
# These identify an object, describe an earlier answer, or concern a provider's cache and storage.
HARMLESS_MEMBERS = {
    *("id", "name", "status", "phase", "signature", "annotations", "citations", "logprobs"),
    *("strict", "cache_control", "prompt_cache_breakpoint", "eager_input_streaming", "metadata"),
    *("model", "max_tool_calls", "prompt_cache_key", "prompt_cache_options", "store", "user"),
    *("prompt_cache_retention", "safety_identifier", "service_tier"),
    "stop_sequences",  # It is used, but is no part of the prompt.
}


def set_member(body, object_path, name, value):
    body = target = copy.deepcopy(body)
    for key in filter(None, object_path.split(".")):
        target = target[int(key) if key.isdigit() else key]
    if name in target:
        return None
    target[name] = value
    return body


def test_member_of_an_sdk_object_reaches_the_prompt_or_is_refused_by_name(shared_station):
    def fetch_prompt_size(path, body):
        reply = call_api(shared_station.replicas[0], "POST", path, body)
        if reply.status != 200:
            return reply.body["error"]["message"]
        return reply.body.get("input_tokens") or reply.body["usage"]["prompt_tokens"]

    sizes = {path: fetch_prompt_size(path, body) for path, body in BODIES.items()}
    assert all(isinstance(size, int) for size in sizes.values()), sizes
    dropped_members = []
    for path, object_path, sdk_type in SDK_OBJECTS:
        for name in {"attachments", *sdk_type.__annotations__} - HARMLESS_MEMBERS:
            body = set_member(BODIES[path], object_path, name, "Nine litres")
            if body is None:
                continue
            result = fetch_prompt_size(path, body)
            if result == sizes[path] or (isinstance(result, str) and name not in result):
                dropped_members.append((path, object_path, name, result))
    assert dropped_members == []
