"""Constructs that few templates use give the text that Jinja2 gives."""

import json
import subprocess

import pytest
from test_chat_templates import save_tokenizer
from tokenizer_support import tokenize_requests

from clock_offset import make_clock_launcher
from load_tool.station import get_binary_path

VARIABLES = {
    "crops": [{"plant": {"names": ["maize"], "kg": 2.0}}, {"plant": {"names": ["rye"], "kg": 0}}],
    "words": ["straße \ufb01n ŉ ᾳ", "İÇİN ΟΔΟΣ ΣΑΣ. Σ", "ßẞ"],
    "sigma_words": ["ΩΣ", "ΑΓΡΟ\u0301Σ", "ΠΩΣ'Φ", "Δ.Σ.", "Π.Σ.Δ", "'Σ'", "\u2163Σ", "ΩΣª", "ⒶΣ"],
    "title_words": ["ǆep", "ǄEP", "ǅep", "ხორბალი", "ᾠδή", "ŉ", "\u1fb7", "\u1ff4"],
}
GENERATOR = "{% set g = [0, 1, 2, 3, 4]|select %}"


def render_construct(directory, source):
    """Returns the output of `model tokenize`, and a function that renders with `transformers`."""
    template = "{{ messages[-1].content }}{% if crops %}" + source + "{% endif %}"
    tokenizer = save_tokenizer(directory, "smollm2", template)
    chat = [{"role": "user", "content": "Q"}]
    [output] = tokenize_requests(directory, [{"messages": chat, "chat_template_kwargs": VARIABLES}])
    return output, lambda: tokenizer.apply_chat_template(chat, tokenize=False, **VARIABLES)


@pytest.mark.parametrize(
    "source",
    [
        "{{ crops|map(attribute='plant.names.0')|join(', ') }}",
        "{{ crops|selectattr('plant.kg')|list }}{{ crops|rejectattr('plant.kg', 'eq', 0)|list }}",
        "{{ crops[0].plant|first }} {{ crops[0].plant|last }}",
        "{{ crops[0].plant.kg == 2 }} {{ 2 != crops[0].plant.kg }} {{ crops[0].plant.kg == 20 }}",
        "{% for crop in crops %}{{ loop.depth }}{{ loop.depth0 }}{% endfor %}",
        "{{ 1 if crops|selectattr('x') else 0 }}{{ 1 if crops|selectattr('x')|list else 0 }}",
        "{% set a = 1 %}{% set b %}{% set a = 2 %}{{ a }}{% endset %}{{ a }}{{ b }}",
        "{% for w in words %}{{ w|upper }} {{ w|lower }} {{ w|capitalize }}{% endfor %}",
        "{% for w in sigma_words %}{{ w|lower }} {{ w|capitalize }} {% endfor %}",
        "{% for w in title_words %}{{ w|capitalize }} {% endfor %}",
        GENERATOR + "{{ g|join }}{{ g|list }}{{ 1 if g }}",
        GENERATOR + "{{ g|first }}{{ 2 in g }}{{ g|list }}{{ g|first is defined }}",
        GENERATOR + "{% for x in g if x > 1 %}{{ x }}{{ loop.last }}{% endfor %}{{ g|list }}",
        GENERATOR + "{% set h = g|reject('eq', 2) %}{{ g|first }}{{ h|first }}{{ g|list }}",
        GENERATOR + "{{ g[0] is defined }}{{ g is sequence }}{{ g is iterable }}{{ g == g|list }}",
        "{% set g = crops|map(attribute='plant.kg') %}{{ g|list }}{{ g|list }}",
        "{% set g = crops|rejectattr('x') %}{{ g|list|length }}{{ g|list }}",
        "{% set g = crops[0]|items %}{% for k, v in g %}{{ k }}{% endfor %}{{ g|list }}",
        "{% set m = {'items': 1, 'pop': 2} %}{{ m.items is mapping }}{{ m.items == 1 }}{{ m.pop }}",
        "{{ crops[0]['items'] is defined }}{{ 1 if crops[0].keys }}{{ crops[0].items.x }}",
        "{{ (1,) }}{{ (1, 'a')[:2] }}{{ crops[0].plant|items|list }}{{ (1, 2) == [1, 2] }}",
        "{{ ['a\u00a0\u00ad\u200b\u2028\U000e0001\u00e9'] }}",
        "a\u00a0\u3000{%- if 1 -%}\u2003\u00a0b\n\u00a0{% endif %}c",
        "{% set a = 1 %}{% generation %}{% set a = 2 %}{{ a }}{% endgeneration %}{{ a }}",
        "{% macro f() %}{% endmacro %}{{ raise_exception is defined }}{{ f is defined }}",
        "{{ '[ARGS]' + crops|tojson|safe }}",
    ],
)
def test_construct_matches_jinja2(tmp_path, source):
    output, render_reference = render_construct(tmp_path, source)
    assert output["text"] == render_reference()


@pytest.mark.parametrize("expression", ["g|length", "g|last", "g[1:]", "[1] + g", "g|tojson"])
def test_generator_that_is_used_as_a_list_raises_as_in_jinja2(tmp_path, expression):
    output, render_reference = render_construct(tmp_path, GENERATOR + "{{ " + expression + " }}")
    with pytest.raises(TypeError, match="generator"):
        render_reference()
    assert "generator" in str(output["error"])


@pytest.mark.parametrize(
    "source",
    [
        "{% for x in g %}{{ g|first }}{% endfor %}",
        "{% for x in g|select %}{% break %}{% endfor %}{{ g|list }}",
    ],
)
def test_read_of_a_generator_with_an_unfinished_loop_is_refused(tmp_path, source):
    output, _ = render_construct(tmp_path, GENERATOR + source)
    assert "unsupported read of a generator" in str(output["error"])


@pytest.mark.parametrize(
    ("expression", "expected_error"),
    [
        ("crops[0].keys()", "a view of a mapping"),
        ("range(3)", "a range"),
        ("crops[0].items", "type function"),
        ("'<a>' + 'b'|safe", "HTML escaping"),
        ("strftime_now('%d %Z')", "directive %Z"),
        ("strftime_now('%S.%f')", "directive %f"),
    ],
)
def test_output_that_would_differ_from_jinja2_is_refused(tmp_path, expression, expected_error):
    output, _ = render_construct(tmp_path, "{{ " + expression + " }}")
    assert expected_error in str(output["error"])


def test_clock_that_was_never_set_gives_no_date(tmp_path):
    save_tokenizer(tmp_path, "smollm2", "{{ strftime_now('%Y') }} {{ messages[-1].content }}")
    launcher = make_clock_launcher(days=-50 * 365)
    result = subprocess.run(
        [*launcher, get_binary_path(), "model", "tokenize", "--source", tmp_path],
        input=json.dumps({"messages": [{"role": "user", "content": "Q"}]}),
        capture_output=True,
        text=True,
    )
    assert "the coordinator's clock is not set" in result.stdout
