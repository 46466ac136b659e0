"""`codedlm reference` equals the NumPy implementation of docs/reference/arithmetic.md bitwise."""

import json

import numpy as np
import pytest

from load_tool.station import get_binary_path, run_command
from numpy_reference.graph import Sequence
from numpy_reference.model_file import (
    ScaledVector,
    pack_matrix,
    pack_scaled_vector,
    write_model_file,
)
from numpy_reference.sampler import Parameters, adjust_logits, compute_logprobs, sample

# (temperature, top_p); all are exact in units of 2^-16.
SAMPLING_SETTINGS = [(0, 1), (1, 1), (0.75, 0.875), (2, 0.25), (2**-10, 1)]


def convert_parameters(request):
    parameters = Parameters()
    for name in vars(parameters).keys() & request.keys():
        value = request[name]
        if name == "logit_bias":
            value = {int(token): round(bias * 65536) for token, bias in value.items()}
        elif name not in ("seed", "top_k", "repeat_last_n"):
            value = round(value * 65536)
        setattr(parameters, name, value)
    return parameters


def assert_implementations_agree(model_directory, prompt_length, settings=SAMPLING_SETTINGS):
    """Returns the distinct answers."""
    prompt = np.random.default_rng(1).integers(0, 256, prompt_length).tolist()
    requests = [
        {"prompt": prompt[: prompt_length if index == 0 else 3], "max_tokens": 12}
        | {"temperature": temperature, "top_p": top_p, "seed": 2**62 + index, "ignore_eos": True}
        for index, (temperature, top_p) in enumerate(settings)
    ]
    output = run_command(
        *(get_binary_path(), "reference", "--model", model_directory, "--logits"),
        input_text="\n".join(map(json.dumps, requests)),
    )
    responses = [json.loads(line) for line in output.splitlines()]
    for request, response in zip(requests, responses, strict=True):
        sequence = Sequence(model_directory)
        tokens = list(request["prompt"])
        parameters = convert_parameters(request)
        for position, actual_logits in enumerate(response["logits"]):
            logits = sequence.append_token(tokens[position])
            np.testing.assert_array_equal(actual_logits, logits, f"position {position}")
            if position + 1 == len(tokens):
                tokens.append(sample(logits, parameters, len(tokens)))
        assert len(response["token_ids"]) == request["max_tokens"]
        assert request["prompt"] + response["token_ids"] == tokens
    return {tuple(response["token_ids"]) for response in responses}


def draw_layer_descriptions(generator, seed):
    """Returns the keys of version 3. Consecutive seeds cover the windows at a block's edges."""
    windows = [1, 63, 64, 65, 128, 129, 0, 2]
    return {
        "has_qkv_bias": False,
        "has_gelu": seed % 4 != 3,
        "has_output_norms": seed % 3 != 2,
        "rope_table_count": 3,
        "layer_rope_tables": generator.permutation(3)[:2].tolist(),
        "layer_attention_windows": [windows[seed % 8], int(generator.integers(3, 200))],
        "layer_query_scale_periods": generator.choice([0, 1, 37, 64], 2, replace=False).tolist(),
    }


def list_described_vectors(config):
    """Yields the name and the size of each scaled vector that version 3 adds."""
    for layer, period in enumerate(config.get("layer_query_scale_periods", [])):
        if period != 0:
            yield f"layer.{layer}.query_scales", -(-config["context_length"] // period)
        for branch in ("attention", "feed_forward") if config["has_output_norms"] else ():
            yield f"layer.{layer}.{branch}_output_norm", config["hidden_size"]


def write_random_model(directory, seed, weight_bits, has_extras, exponent_spread, version):
    """Writes a model with irregular shapes. Scales are off by up to 2^`exponent_spread`."""
    generator = np.random.default_rng(seed)
    config = {
        "layer_count": 2,
        "hidden_size": 90,
        "feed_forward_size": 1030,
        "head_count": 6,
        "kv_head_count": 2,
        "head_size": 48,
        "vocabulary_size": 301,
        "context_length": 512,
        "weight_bits": weight_bits,
        "norm_epsilon": 10_995_116,
        "has_qkv_bias": has_extras,
        "has_qk_norm": has_extras,
    }

    if version == 3:
        config |= draw_layer_descriptions(generator, seed)
    if version >= 2:
        config["arithmetic_version"] = version
        config["has_narrow_cache"] = weight_bits != 8
        config["feed_forward_total_size"] = config.pop("feed_forward_size")
        # With 96, the last block has more rotation passes than the others.
        config["feed_forward_block_size"] = 96 if has_extras else 32
    if weight_bits == 5:
        config["matrix_weight_bits"] = [5] * 9
        config["matrix_input_limits"] = [15, 31, 1, 63, 20, 2, 127, 100 if has_extras else 9, 16]

    def make_scaled_vector(size, exponent):
        offset = int(generator.integers(-exponent_spread, exponent_spread + 1))
        mantissas = generator.integers(-(2**15), 2**15, size)
        return pack_scaled_vector(ScaledVector(mantissas, exponent + offset))

    sections = {
        "embeddings": generator.integers(-128, 128, (301, 90), np.int8).tobytes(),
        "embedding_scales": make_scaled_vector(301, -21),
        "rope_frequencies": generator.integers(
            0, 2**64, 72 if version == 3 else 24, np.uint64
        ).tobytes(),
        "final_norm": make_scaled_vector(90, -14),
        "text_bundle": b"",
    }
    for layer in range(2):
        for name in ("attention_norm", "feed_forward_norm"):
            sections[f"layer.{layer}.{name}"] = make_scaled_vector(90, -14)
        if has_extras:
            for name in ("query_norm", "key_norm"):
                sections[f"layer.{layer}.{name}"] = make_scaled_vector(48, -16)
        if config["has_qkv_bias"]:
            bias_limit = 2 ** min(16 + exponent_spread, 31)
            bias = generator.integers(-bias_limit, bias_limit, 480, np.int32)
            sections[f"layer.{layer}.qkv_bias"] = bias.tobytes()
            if version == 2:
                # The first KV head of layer 1 has none.
                is_used = generator.random(96) < np.repeat([0.9 - layer, 0.1], 48)
                bias = generator.integers(-bias_limit, bias_limit, 96, np.int32) * is_used
                sections[f"layer.{layer}.separate_key_bias"] = bias.tobytes()
    for name, size in list_described_vectors(config):
        sections[name] = make_scaled_vector(size, -14)
    shapes = [(480, 90), (90, 288), (2060, 90), (90, 1030)] * 2 + [(301, 90)]
    weight_limit = 2 ** (weight_bits - 1)
    for index, shape in enumerate(shapes):
        weights = generator.integers(-weight_limit, weight_limit, shape)
        sections[f"matrix.{index}"] = pack_matrix(weights, 4 if weight_bits == 4 else 8)
        exponent = -13 - weight_bits - shape[1].bit_length()
        sections[f"row_scales.{index}"] = make_scaled_vector(shape[0], exponent)
    write_model_file(directory, config, sections)


def test_tiny_preset_over_several_blocks(tiny_model):
    assert len(assert_implementations_agree(tiny_model, prompt_length=300)) >= 4


def test_tiny_preset_of_version_1(legacy_model):
    assert len(assert_implementations_agree(legacy_model, prompt_length=140)) >= 4


def test_tiny_preset_at_5_bits(tmp_path):
    run_command(
        *(get_binary_path(), "model", "generate", "--preset", "tiny", "--weight-bits", "5"),
        *("--narrow-cache", "--output", tmp_path),
    )
    assert len(assert_implementations_agree(tmp_path, prompt_length=330)) >= 4


def test_tiny_preset_of_version_3(tmp_path):
    run_command(
        *(get_binary_path(), "model", "generate", "--preset", "tiny"),
        *("--arithmetic-version", "3", "--output", tmp_path),
    )
    assert len(assert_implementations_agree(tmp_path, prompt_length=400)) >= 4


def test_version_2_has_a_narrow_cache_by_default(tmp_path):
    def generate_model(name, *arguments):
        run_command(
            *(get_binary_path(), "model", "generate", "--preset", "tiny", *arguments),
            *("--output", tmp_path / name),
        )
        return (tmp_path / name / "model.bin").read_bytes()

    default_model = generate_model("default")
    assert default_model == generate_model("narrow", "--narrow-cache")
    assert default_model != generate_model("wide", "--no-narrow-cache")


def test_filters_penalties_and_logprobs(tiny_model):
    settings = [
        {},
        {"top_k": 5},
        {"top_k": 300, "top_p": 0.9, "temperature": 2},
        {"min_p": 0.2, "top_p": 0.8},
        {"top_k": 3, "repetition_penalty": 0.3},
        {"top_k": 3, "repetition_penalty": 1.7, "repeat_last_n": 4},
        {"top_k": 3, "frequency_penalty": -0.4, "presence_penalty": -1.1},
        {"logit_bias": {"7": 9.3, "8": 9, "9": -100}, "frequency_penalty": 0.6, "temperature": 0},
    ]
    base = {"prompt": [7, 1, 9], "max_tokens": 60, "seed": 5, "ignore_eos": True, "logprobs": 3}
    requests = [base | setting for setting in settings]
    output = run_command(
        *(get_binary_path(), "reference", "--model", tiny_model, "--logits"),
        input_text="\n".join(map(json.dumps, requests)),
    )
    responses = [json.loads(line) for line in output.splitlines()]
    assert len({tuple(response["token_ids"]) for response in responses}) == len(settings)
    for request, response in zip(requests, responses, strict=True):
        parameters, prompt, answer = convert_parameters(request), request["prompt"], []
        rows = np.array(response["logits"])[len(prompt) - 1 :]
        for logits, actual_logprobs in zip(rows, response["logprobs"], strict=True):
            adjusted_logits = adjust_logits(logits, parameters, prompt, answer)
            answer.append(sample(adjusted_logits, parameters, len(prompt) + len(answer)))
            logprobs = compute_logprobs(logits) / 65536
            tokens = [answer[-1], *np.argsort(-logits, kind="stable")[:3]]
            assert actual_logprobs == [[token, logprobs[token]] for token in tokens]
        assert response["token_ids"] == answer, request


def test_small_preset(small_model):
    assert_implementations_agree(small_model, prompt_length=2, settings=[(0.75, 0.875)])


@pytest.mark.parametrize("weight_bits", [4, 5, 8])
@pytest.mark.parametrize("has_extras", [False, True], ids=["plain", "bias_and_qk_norm"])
@pytest.mark.parametrize("version", [1, 2])
def test_irregular_shapes(tmp_path, weight_bits, has_extras, version):
    write_random_model(tmp_path, 1, weight_bits, has_extras, exponent_spread=0, version=version)
    assert len(assert_implementations_agree(tmp_path, prompt_length=140)) >= 4


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("exponent_spread", [6, 20, 200])
@pytest.mark.parametrize(("version", "weight_bits"), [(1, 8), (2, 5)])
def test_scales_that_saturate_or_vanish(tmp_path, seed, exponent_spread, version, weight_bits):
    write_random_model(tmp_path, seed, weight_bits, seed % 2 == 1, exponent_spread, version)
    assert_implementations_agree(tmp_path, prompt_length=20 if version == 1 else 200)


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize(("weight_bits", "exponent_spread"), [(5, 0), (8, 0), (4, 20)])
def test_random_layer_descriptions(tmp_path, seed, weight_bits, exponent_spread):
    write_random_model(tmp_path, seed, weight_bits, seed % 2 == 1, exponent_spread, version=3)
    assert_implementations_agree(tmp_path, prompt_length=270, settings=[(1, 1)])
