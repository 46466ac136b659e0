"""Every parameter of the installed OpenAI SDK is implemented, ignored or refused as such."""

import json
import subprocess

import pytest
from openai.types import completion_create_params
from openai.types.chat import completion_create_params as chat_create_params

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
