"""Constructs that few templates use give the text that Jinja2 gives."""

import pytest
from test_chat_templates import save_tokenizer
from tokenizer_support import tokenize_requests

VARIABLES = {
    "crops": [{"plant": {"names": ["maize"], "kg": 2.0}}, {"plant": {"names": ["rye"], "kg": 0}}],
    "words": ["straße \ufb01n ŉ ᾳ", "İÇİN ΟΔΟΣ ΣΑΣ. Σ", "ßẞ"],
    "sigma_words": ["ΩΣ", "ΑΓΡΟ\u0301Σ", "ΠΩΣ'Φ", "Δ.Σ.", "Π.Σ.Δ", "'Σ'"],
    "title_words": ["ǆep", "ǄEP", "ǅep", "ხორბალი", "ᾠδή"],
}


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
    ],
)
def test_construct_matches_jinja2(tmp_path, source):
    template = "{{ messages[-1].content }}{% if crops %}" + source + "{% endif %}"
    tokenizer = save_tokenizer(tmp_path, "smollm2", template)
    chat = [{"role": "user", "content": "Q"}]
    [output] = tokenize_requests(tmp_path, [{"messages": chat, "chat_template_kwargs": VARIABLES}])
    assert output["text"] == tokenizer.apply_chat_template(chat, tokenize=False, **VARIABLES)
