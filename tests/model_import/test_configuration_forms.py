"""Each way to write one model's files gives the same model file."""

import json

import numpy as np
import pytest

from model_import.checkpoints import (
    BASE_CONFIG,
    CASES,
    GEMMA3,
    MINISTRAL3,
    MISTRAL,
    QWEN3,
    SMOLLM3,
    YARN,
    draw_tensors,
    import_model,
    write_checkpoint,
    write_safetensors,
)
from model_import.test_refusals import assert_refused

UNSCALED = {"rope_type": "default", "rope_theta": 5e5}
SAMPLING = {"do_sample": True, "temperature": 0.25, "repetition_penalty": 1.25}


def read_imported_model(source):
    model = import_model(source, source / "output", "--weight-bits=8", "--name=model")
    return (model / "model.bin").read_bytes()


def assert_same_model(source, expected_source):
    is_equal = read_imported_model(source) == read_imported_model(expected_source)
    assert is_equal


@pytest.mark.parametrize("family", [{}, QWEN3 | {"head_dim": 32}, SMOLLM3], ids=str)
def test_rope_scaling_keeps_the_theta_of_rope_parameters(tmp_path, family):
    assert_same_model(
        write_checkpoint(
            tmp_path / "a", family | {"rope_parameters": UNSCALED, "rope_scaling": YARN}
        ),
        write_checkpoint(tmp_path / "b", family | {"rope_parameters": UNSCALED | YARN}),
    )


@pytest.mark.parametrize(
    ("changes", "equivalent_changes"),
    [
        ({"architectures": ["LLaMAForCausalLM", "FSDPLlamaForCausalLM"]}, {}),
        ({"rope_scaling": YARN | {"factor": None}}, {"rope_scaling": YARN}),
        ({"rope_scaling": YARN | {"mscale": 1, "mscale_all_dim": 0}}, {"rope_scaling": YARN}),
        ({"rope_scaling": YARN | {"attn_factor": 0.878}}, {"rope_scaling": YARN}),
        (SMOLLM3 | {"no_rope_layers": [0, 1, 1, 0]}, SMOLLM3 | {"no_rope_layers": [0, 1]}),
        ({"sliding_window": 128}, MISTRAL | {"sliding_window": 128}),
    ],
    ids=str,
)
def test_equivalent_configuration(tmp_path, changes, equivalent_changes):
    assert_same_model(
        write_checkpoint(tmp_path / "a", changes),
        write_checkpoint(tmp_path / "b", equivalent_changes),
    )


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({"logit_scale": 0.5}, '"logit_scale"'),
        ({"query_pre_attn_scalar": 20}, '"query_pre_attn_scalar"'),
        ({"rope_scaling": YARN | {"alpha": 0.9}}, '"alpha"'),
        ({"rope_scaling": YARN | {"llama_4_scaling_beta": 0.1}}, "llama_4_scaling_beta 0.1"),
        ({"rope_theta": 1e4, "rope_parameters": UNSCALED}, "rope_theta is 500000.0"),
        ({"rope_parameters": YARN, "rope_scaling": YARN | {"factor": 2}}, "factor is 2"),
        (CASES["gemma3_layer_types"] | {"rope_theta": 1e6}, "rope_theta is 50000.0"),
        ({"rope_parameters": UNSCALED | {"factor": 4}}, "factor 4"),
        ({"rope_parameters": UNSCALED | {"type": "yarn"}}, 'rope_type is "yarn"'),
        ({"suppress_tokens": [5]}, '"suppress_tokens"'),
        ({"temperature": "0.7"}, '"temperature"'),
        ({"temperature": 2.5}, "temperature"),
        ({"repetition_penalty": 0}, "repetition_penalty"),
    ],
    ids=str,
)
def test_unknown_or_contradictory_setting_is_refused(tmp_path, changes, expected):
    assert_refused(write_checkpoint(tmp_path / "source", changes), "config.json", expected)


def test_unknown_key_of_the_generation_configuration_is_refused(tmp_path):
    source = write_checkpoint(tmp_path / "source")
    (source / "generation_config.json").write_text(json.dumps({"top_a": 0.2}))
    assert_refused(source, "generation_config.json", '"top_a"')


def test_decoding_settings_of_the_model_configuration_are_used(tmp_path):
    expected_source = write_checkpoint(tmp_path / "b")
    (expected_source / "generation_config.json").write_text(json.dumps(SAMPLING))
    assert_same_model(write_checkpoint(tmp_path / "a", SAMPLING), expected_source)


@pytest.mark.parametrize(
    ("model_type", "family"),
    [("gemma3", GEMMA3), ("mistral3", MINISTRAL3), ("mistral3", MISTRAL)],
    ids=str,
)
def test_text_configuration_keeps_its_end_tokens_and_decoding_settings(
    tmp_path, model_type, family
):
    changes = (
        family | SAMPLING | {"head_dim": 32, "eos_token_id": [1, 106], "tie_word_embeddings": True}
    )
    expected_source = write_checkpoint(tmp_path / "b", changes)
    source = write_checkpoint(tmp_path / "a", changes)
    text_config = BASE_CONFIG | changes
    config = {"model_type": model_type, "text_config": text_config, "vision_config": {"a": 1}}
    (source / "config.json").write_text(json.dumps(config))
    tensors = {f"language_model.{name}": value for name, value in draw_tensors(text_config).items()}
    write_safetensors(source / "model.safetensors", tensors | {"vision_tower.w": np.ones(4)})
    assert_same_model(source, expected_source)


@pytest.mark.parametrize(
    "rename_tensor",
    [
        lambda name: name.replace("model.embed_tokens", "lm_head"),
        lambda name: name.removeprefix("model."),
    ],
)
def test_other_names_of_a_tied_model(tmp_path, rename_tensor):
    def rename_tensors(tensors):
        for name in list(tensors):
            tensors[rename_tensor(name)] = tensors.pop(name)

    changes = {"tie_word_embeddings": True}
    assert_same_model(
        write_checkpoint(tmp_path / "a", changes, rename_tensors),
        write_checkpoint(tmp_path / "b", changes),
    )
