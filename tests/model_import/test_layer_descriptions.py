"""Imports of SmolLM3, Ministral 3 and Gemma 3: versions, vision parts, refusals and stations."""

import json

import numpy as np
import pytest

from api_support import compute_reference_tokens, make_request, post_completion
from audit_support import run_verify
from health_support import SMALL_STATION
from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command
from model_import.checkpoints import (
    BASE_CONFIG,
    CASES,
    draw_tensors,
    import_model,
    run_import,
    write_checkpoint,
    write_safetensors,
)
from model_import.test_refusals import assert_refused
from numpy_reference.model_file import ModelFile
from station_checks import get_counter, run_checked_traffic

MULTIMODAL_CONFIGS = {
    "gemma3": {"model_type": "gemma3", "architectures": ["Gemma3ForConditionalGeneration"]},
    "ministral3": {"model_type": "mistral3", "architectures": ["Mistral3ForConditionalGeneration"]},
}


def write_multimodal_checkpoint(directory, case, prefix="language_model.model.", **changes):
    write_checkpoint(directory, CASES[case])
    text_config = BASE_CONFIG | CASES[case]
    config = MULTIMODAL_CONFIGS[case] | {"text_config": text_config, "eos_token_id": 2} | changes
    (directory / "config.json").write_text(json.dumps(config))
    tensors = {
        name.replace("model.", prefix, 1): value
        for name, value in draw_tensors(text_config).items()
    }
    if prefix.startswith("language_model.") and "lm_head.weight" in tensors:
        tensors["language_model.lm_head.weight"] = tensors.pop("lm_head.weight")
    for module in ("vision_tower", "multi_modal_projector"):
        tensors[f"{prefix.split('language_model')[0]}{module}.weight"] = np.ones(4, np.float32)
    write_safetensors(directory / "model.safetensors", tensors)
    return directory


@pytest.mark.parametrize(
    ("changes", "options", "expected"),
    [
        (CASES["smollm3"], [], {"layer_rope_tables": [0, 0, 0, 1], "has_gelu": False}),
        (CASES["smollm3_window"], [], {"layer_attention_windows": [9, 0]}),
        (CASES["ministral3"], [], {"layer_query_scale_periods": [32, 32]}),
        (CASES["gemma3"], [], {"layer_attention_windows": [20, 20, 0], "context_length": 256}),
        (CASES["gemma3"], ["--max-context=20"], {"layer_attention_windows": [0, 0, 0]}),
        (CASES["ministral3"], ["--max-context=32"], {"arithmetic_version": 2}),
        (CASES["smollm3"] | {"no_rope_layers": [1] * 4}, [], {"arithmetic_version": 2}),
        (CASES["llama"], ["--arithmetic-version=3"], {"arithmetic_version": 2}),
    ],
)
def test_only_models_that_need_it_get_version_3(tmp_path, changes, options, expected):
    source = write_checkpoint(tmp_path / "source", changes)
    config = ModelFile(
        import_model(source, tmp_path / "output", "--weight-bits=8", *options)
    ).config
    assert config == config | {"arithmetic_version": 3} | expected


@pytest.mark.parametrize("version", [1, 2])
def test_earlier_arithmetic_version_is_refused(tmp_path, version):
    source = write_checkpoint(tmp_path / "source", CASES["smollm3"])
    result = run_import(source, tmp_path / "output", f"--arithmetic-version={version}")
    assert result.returncode == 1
    assert "need arithmetic version 3" in result.stderr


@pytest.mark.parametrize("prefix", ["language_model.model.", "model.language_model."])
@pytest.mark.parametrize("case", MULTIMODAL_CONFIGS)
def test_vision_model_is_omitted(tmp_path, case, prefix):
    sources = [
        write_checkpoint(tmp_path / "text", CASES[case]),
        write_multimodal_checkpoint(tmp_path / "multimodal", case, prefix),
    ]
    expected, actual = (
        import_model(source, source / "output", "--weight-bits=8", "--name=model") / "model.bin"
        for source in sources
    )
    assert actual.read_bytes() == expected.read_bytes()


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({"quantization_config": {"quant_method": "fp8"}}, "quantization_config"),
        ({"text_config": None}, "text_config is missing"),
        ({"text_config": BASE_CONFIG}, 'text_config: model_type "llama"'),
        ({"architectures": ["Mistral3Model"]}, "Mistral3Model"),
    ],
)
def test_unsupported_multimodal_configuration_is_refused(tmp_path, changes, expected):
    source = write_multimodal_checkpoint(tmp_path / "source", "ministral3", **changes)
    assert_refused(source, expected)


@pytest.mark.parametrize(
    ("case", "changes", "expected"),
    [
        ("gemma3", {"model_type": "gemma4_text"}, "the layers of Gemma 4"),
        ("gemma3", {"model_type": "gemma4"}, "the layers of Gemma 4"),
        ("gemma3", {"hidden_activation": "gelu"}, 'hidden_activation "gelu"'),
        ("gemma3", {"final_logit_softcapping": 30}, "final_logit_softcapping 30"),
        ("gemma3", {"attn_logit_softcapping": 50}, "attn_logit_softcapping 50"),
        ("gemma3", {"use_bidirectional_attention": True}, "use_bidirectional_attention true"),
        ("gemma3", {"layer_types": ["full_attention"]}, "num_hidden_layers elements"),
        ("gemma3", {"sliding_window": None}, "sliding_window is missing"),
        ("gemma3", {"sliding_window_pattern": 0}, "sliding_window_pattern 0"),
        ("gemma3", {"rope_parameters": {"rope_theta": 9}}, "an object for each layer type"),
        ("gemma3", {"rope_parameters": [{}]}, "an object for each layer type"),
        ("gemma3", {"rope_scaling": "linear"}, "an object with rope_type"),
        ("smollm3", {"no_rope_layers": [1, 1, 1, "no"]}, "no_rope_layers"),
        ("smollm3", {"no_rope_layers": [1]}, "num_hidden_layers elements"),
        (
            "smollm3",
            {"layer_types": ["sliding_attention"] * 4, "sliding_window": 8},
            "use_sliding_window is false",
        ),
        ("ministral3", {"rope_parameters": {"rope_theta": 9}}, "llama_4_scaling_beta is missing"),
        ("ministral3", {"layer_types": ["full_attention"] * 2}, "layer_types"),
    ],
)
def test_unsupported_layers_are_refused(tmp_path, case, changes, expected):
    source = write_checkpoint(tmp_path / "source", CASES[case])
    (source / "config.json").write_text(json.dumps(BASE_CONFIG | CASES[case] | changes))
    assert_refused(source, expected)


def find_owner(station, traffic):
    """Returns the fault target that owns an open request, or None between two requests."""
    request_id = traffic.list_open_requests()[0].request_id
    if not request_id:
        return None
    owner_id = station.replicas[0].fetch_json(f"/v1/requests/{request_id}")["owner"]
    return None if owner_id is None else f"coordinator:{owner_id}"


@pytest.mark.parametrize("arguments", [(), ("--resident-cache-bytes", 0)], ids=["default", "coded"])
def test_gemma_3_is_served_through_a_coordinators_failure(launch_station, tmp_path, arguments):
    changes = {"max_position_embeddings": 8192, "sliding_window": 150, "vocab_size": 512}
    source = write_checkpoint(tmp_path / "source", CASES["gemma3"] | changes)
    station = launch_station(*arguments, model=import_model(source, tmp_path / "model"))
    with run_checked_traffic(
        station, client_count=3, prompt_tokens=1000, max_tokens=7000
    ) as traffic:
        owner = wait_until(lambda: find_owner(station, traffic), "a request has an owner")
        traffic.apply_fault("kill", owner)
        traffic.wait_for_tokens(200)
        assert not arguments or get_counter(traffic, "cache_rounds") > 0


def test_answer_after_a_change_to_version_3_has_a_valid_receipt(
    launch_station, tiny_model, tmp_path
):
    """Both models have the same seed and cache layout. The prompt exceeds every window."""
    model = tmp_path / "model"
    preset = ("--preset=tiny", "--seed=1", "--arithmetic-version=3")
    run_command(get_binary_path(), "model", "generate", *preset, "--output", model)
    station = launch_station(*SMALL_STATION, "--resident-cache-bytes", 0)
    replica = station.replicas[0]
    body = make_request(prompt=list(range(200)) * 2, max_tokens=70)
    former_tokens = post_completion(replica, body).body["choices"][0]["token_ids"]
    assert former_tokens == compute_reference_tokens(tiny_model, body)

    run_command(get_binary_path(), "model", "install", model, "--directory", station.directory)
    answer = post_completion(replica, body).body
    assert answer["choices"][0]["token_ids"] == compute_reference_tokens(model, body)
    assert answer["choices"][0]["token_ids"] != former_tokens

    path = f"/v1/requests/{answer['id']}"
    wait_until(lambda: replica.fetch_json(path)["audit"] != "pending", "the answer is audited")
    assert replica.fetch_json(path)["audit"] == "passed"
    result = run_verify(replica.fetch_json(f"{path}/receipt"), model, tmp_path)
    assert result.returncode == 0, result.stderr
