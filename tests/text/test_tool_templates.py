"""Compares prompts that have tools, template variables or a continued message with `transformers`.

The templates were written for these tests. Each writes its family's tool format with the Jinja
features that the family's published templates use.
"""

import json

import pytest
from test_chat_templates import TEMPLATES, save_tokenizer
from tokenizer_support import SAMPLE_TEXTS, tokenize_requests

TOOL_TEMPLATES = {
    "qwen": r"""{% macro describe(schema, depth=0) %}
{% if schema.type == 'object' %}
{% for name, member in schema.properties | items %}
{{ depth ~ name }}: {{ describe(member, depth=depth + 1) }}
{% endfor %}
{% else %}{{ schema | string }}{% endif %}
{% endmacro %}
{% for tool in tools or [] %}{{ tool | tojson }} {{ describe(tool.function.parameters) }}
{% endfor %}
{% for turn in messages %}
{% set body %}{{ turn.content }}{% for call in turn.tool_calls %}
<tool_call>
{"name": "{{ call.function.name }}", "arguments": {{ call.function.arguments | tojson }}}
</tool_call>{% endfor %}{% endset %}
<|im_start|>{{ turn.role }} {{ body }}<|im_end|>
{% endfor %}
{% if add_generation_prompt %}<|im_start|>assistant {{ style | default('') }}{% endif %}""",
    "mistral": r"""{% for tool in tools or [] %}
{% for key, value in tool.function.items() if key != 'return' %}{{ key }}={{ value | tojson }}
{% endfor %}{% endfor %}
{% for turn in messages %}
{% if turn.tool_call_id is defined and turn.tool_call_id | length != 9 %}
{{ raise_exception('an id must have 9 characters') }}{% endif %}
{% if turn.tool_calls is not defined %}{{ turn.content | trim }}</s>{% continue %}{% endif %}
[TOOL_CALLS] [{% for call in turn.tool_calls %}
{{ (call.function | tojson)[:-1] }}, "id": "{{ call.id }}"}{% endfor %}]</s>
{% endfor %}""",
    "llama3": r"""{% if tools is not none %}{% for tool in tools %}{{ tool | tojson(indent=4) }}
{% endfor %}{% endif %}
{% for turn in messages %}
{% if 'tool_calls' in turn %}{% set call = turn.tool_calls[0].function %}
{"name": "{{ call.name }}", "parameters": {{ call.arguments | tojson }}}
{% else %}{{ turn.content | tojson if turn.role == 'tool' else turn.content }}{% endif %}</s>
{% endfor %}""",
}

PROPERTIES = {
    "rate": {"type": "number", "minimum": 0.5, "maximum": 1e16, "description": "It's\tL/ha"},
    "area": {"type": "object", "properties": {"unit": {"enum": ["ha", None, True, 2.0]}}},
}
FUNCTION = {
    "name": "compute_dose",
    "description": SAMPLE_TEXTS[9] + SAMPLE_TEXTS[5],
    "parameters": {"type": "object", "properties": PROPERTIES, "required": []},
}
TOOLS = [{"type": "function", "function": FUNCTION}]


def make_round_trip(call_id, convert_arguments):
    function = {"name": "compute_dose", "arguments": convert_arguments({"rate": 0.75, "area": {}})}
    call = {"id": call_id, "type": "function", "function": function}
    return [
        {"role": "user", "content": "How much?"},
        {"role": "assistant", "content": "", "tool_calls": [call]},
        {"role": "tool", "tool_call_id": call_id, "content": '27.75 "L"'},
    ]


@pytest.mark.parametrize("family", TOOL_TEMPLATES)
def test_tool_prompt_matches_transformers(family, tmp_path):
    tokenizer = save_tokenizer(tmp_path, family, TOOL_TEMPLATES[family])
    variables = {"style": [1, "brief"]}
    body = {"tools": TOOLS, "chat_template_kwargs": variables}
    bodies = [body | {"messages": make_round_trip(id, json.dumps)} for id in ("abcDEF123", "c_1")]
    output, output_for_other_id = tokenize_requests(tmp_path, bodies)
    expected = tokenizer.apply_chat_template(
        make_round_trip("abcDEF123", dict), TOOLS, add_generation_prompt=True, **variables
    )
    assert output["token_ids"] == expected["input_ids"]
    assert "27.75" in output_for_other_id["text"]


def test_separate_tool_template_is_used_only_with_tools(tmp_path):
    templates = {"default": TEMPLATES["smollm2"], "tool_use": TOOL_TEMPLATES["qwen"]}
    tokenizer = save_tokenizer(tmp_path, "qwen", templates)
    chat = [{"role": "user", "content": "How much?"}]
    for tools in (None, TOOLS):
        [output] = tokenize_requests(tmp_path, [{"messages": chat, "tools": tools}])
        expected = tokenizer.apply_chat_template(chat, tools, add_generation_prompt=True)
        assert output["token_ids"] == expected["input_ids"]


@pytest.mark.parametrize("family", TEMPLATES)
def test_continued_message_matches_transformers(family, tmp_path):
    tokenizer = save_tokenizer(tmp_path, family, TEMPLATES[family])
    for text in ("alpha, beta,", "alpha, "):
        chat = [{"role": "user", "content": text}, {"role": "assistant", "content": text}]
        [output] = tokenize_requests(tmp_path, [{"messages": chat, "continue_final_message": True}])
        prompt = tokenizer.apply_chat_template(chat, continue_final_message=True, tokenize=False)
        # `transformers` drops the last spaces if the template trims, but the client keeps them.
        expected = prompt.rstrip(" ") + text.removeprefix(text.rstrip(" "))
        assert output["token_ids"] == tokenizer.encode(expected, add_special_tokens=False)
