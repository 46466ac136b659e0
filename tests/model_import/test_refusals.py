"""`codedlm model import` refuses unsupported and damaged input by name, and loses nothing."""

import json
import shutil

import numpy as np
import pytest

from model_import.checkpoints import (
    BASE_CONFIG,
    YARN,
    draw_tensors,
    import_model,
    run_import,
    write_checkpoint,
)

UP_NAME = "model.layers.1.mlp.up_proj.weight"


def assert_refused(source_directory, *expected_parts):
    output_directory = source_directory.parent / "output"
    result = run_import(source_directory, output_directory)
    assert result.returncode == 1
    for part in expected_parts:
        assert part in result.stderr.splitlines()[-1]
    assert not list(output_directory.glob("*"))


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({"model_type": "gemma2"}, 'model_type "gemma2"'),
        ({"model_type": None}, "model_type is missing"),
        ({"architectures": ["LlamaForSequenceClassification"]}, "LlamaForSequenceClassification"),
        ({"hidden_act": "gelu"}, 'hidden_act "gelu"'),
        ({"attention_bias": True}, "attention_bias true"),
        ({"mlp_bias": "no"}, 'mlp_bias "no"'),
        ({"quantization_config": {"quant_method": "gptq"}}, "gptq"),
        ({"partial_rotary_factor": 0.5}, "partial_rotary_factor 0.5"),
        ({"rope_scaling": {"type": "longrope"}}, 'rope_type "longrope"'),
        ({"rope_scaling": {"factor": 4}}, "rope_type is missing"),
        ({"rope_scaling": {"type": "linear"}}, "factor is missing"),
        ({"rope_scaling": YARN | {"mscale": 0.7}}, "mscale 0.7"),
        ({"rope_scaling": "linear"}, 'rope_scaling "linear"'),
        ({"rope_parameters": {"full_attention": {"rope_theta": 5}}}, "the same for all layers"),
        ({"rope_theta": -1}, "rope_theta -1"),
        ({"head_dim": 24}, "head_size is 24"),
        ({"num_key_value_heads": 4}, "kv_head_count 4"),
        ({"num_attention_heads": 0}, "num_attention_heads 0"),
        ({"hidden_size": 96.5}, "hidden_size 96.5"),
        ({"num_hidden_layers": 10**9}, "layer_count is 1000000000"),
        ({"is_causal": False}, "is_causal false"),
        ({"attention_chunk_size": 8}, "attention_chunk_size 8"),
        ({"layer_types": ["full_attention", "chunked_attention"]}, "chunked_attention"),
        ({"per_layer_config": {"1": {"rms_norm_eps": 1e-4}}}, "per_layer_config"),
        ({"transformers_weights": "other.safetensors"}, "transformers_weights"),
        ({"auto_map": {"AutoModelForCausalLM": "own.LlamaForCausalLM"}}, "own.LlamaForCausalLM"),
        ({"rms_norm_eps": 0.1}, "rms_norm_eps 0.1"),
    ],
)
def test_unsupported_configuration(tmp_path, changes, expected):
    source = write_checkpoint(tmp_path / "source")
    (source / "config.json").write_text(json.dumps(BASE_CONFIG | changes))
    assert_refused(source, "config.json", expected)


@pytest.mark.parametrize(
    ("edit_tensors", "expected"),
    [
        (lambda tensors: tensors.pop("lm_head.weight"), "lm_head.weight is missing"),
        (lambda tensors: tensors.update({UP_NAME: tensors[UP_NAME].T}), "shape [96,176]"),
        (lambda tensors: tensors.update({"lm_head.bias": np.zeros(300)}), "lm_head.bias"),
        (lambda tensors: tensors[UP_NAME].put(777, np.nan), f"{UP_NAME} contains nan"),
        (lambda tensors: tensors["model.norm.weight"].put(3, -np.inf), "contains -inf"),
    ],
)
@pytest.mark.parametrize("dtype", ["float16", "float32"])
def test_unexpected_tensors(tmp_path, edit_tensors, expected, dtype):
    source = write_checkpoint(tmp_path / "source", {"torch_dtype": dtype}, edit_tensors)
    assert_refused(source, expected)


def test_quantized_tensors(tmp_path):
    assert_refused(write_checkpoint(tmp_path / "source", {"torch_dtype": "int8"}), 'dtype "I8"')


@pytest.mark.parametrize(
    ("file_name", "edit_bytes", "expected"),
    [
        ("part-1.safetensors", lambda data: data[:-1], "truncated"),
        ("part-1.safetensors", lambda data: b"version https://git-lfs", "`git lfs pull`"),
        ("tokenizer.json", lambda data: b"version https://git-lfs", "Git LFS pointer"),
        ("part-1.safetensors", lambda data: b"", "0 bytes"),
        ("part-1.safetensors", lambda data: data.replace(b"[96]", b"[97]"), "do not match shape"),
        ("part-1.safetensors", lambda data: data.replace(b"[96]", b"[-9]"), "malformed"),
        ("config.json", lambda data: data[:-5], "invalid JSON"),
        ("model.safetensors.index.json", lambda data: data.replace(b"part", b"../p"), "../p"),
    ],
)
def test_damaged_file(tmp_path, file_name, edit_bytes, expected):
    source = write_checkpoint(tmp_path / "source", file_count=2)
    (source / file_name).write_bytes(edit_bytes((source / file_name).read_bytes()))
    assert_refused(source, file_name, expected)


@pytest.mark.parametrize(
    "file_name",
    ["config.json", "model.safetensors.index.json", "part-0.safetensors", "tokenizer.json"],
)
def test_missing_file(tmp_path, file_name):
    source = write_checkpoint(tmp_path / "source", file_count=2)
    (source / file_name).unlink()
    assert_refused(source, file_name)


def test_gguf_file_and_directory(tmp_path):
    (tmp_path / "source").mkdir()
    (tmp_path / "source/model-Q4_K_M.gguf").write_bytes(b"GGUF\x03\0\0\0")
    (tmp_path / "sha256-0123").write_bytes(b"GGUF\x03\0\0\0")
    for name in ("source", "source/model-Q4_K_M.gguf", "sha256-0123"):
        assert_refused(tmp_path / name, "is a GGUF file", "hf download")


def test_directory_above_a_cache_snapshot(tmp_path):
    snapshot = write_checkpoint(tmp_path / "cache/hub/models--owner--name/snapshots/0123")
    for directory in snapshot.parents[:4]:
        assert_refused(directory, "Hugging Face cache", f"snapshots: {snapshot}")


@pytest.mark.parametrize("file_name", ["model.safetensors", "tokenizer_config.json"])
def test_dangling_link(tmp_path, file_name):
    source = write_checkpoint(tmp_path / "source")
    (source / file_name).unlink(missing_ok=True)
    (source / file_name).symlink_to("../../blobs/0123")
    assert_refused(source, f"{file_name} is a dangling symbolic link to ../../blobs/0123", "cp -rL")


@pytest.mark.parametrize(
    ("file_count", "file_name"),
    [
        (2, "model.safetensors"),
        (2, "part-2.safetensors"),
        (1, "model-00001-of-00002.safetensors"),
        (1, "model (1).safetensors"),
        (1, "adapter_model.bin"),
        (1, "trainable_params.bin"),
    ],
)
def test_unread_weight_file(tmp_path, file_count, file_name):
    source = write_checkpoint(tmp_path / "source", file_count=file_count)
    shutil.copy(write_checkpoint(tmp_path / "other") / "model.safetensors", source / file_name)
    assert_refused(source, "ambiguous", f"{file_name} is not part of")


@pytest.mark.parametrize(
    "config", [{"num_beams": 4}, {"suppress_tokens": [5]}, {"no_repeat_ngram_size": 3}]
)
def test_unsupported_decoding_rule(tmp_path, config):
    source = write_checkpoint(tmp_path / "source")
    (source / "generation_config.json").write_text(json.dumps(config))
    assert_refused(source, "generation_config.json", *config)


def test_other_files_and_keys_of_a_hub_repository_do_not_change_the_model(tmp_path):
    expected = import_model(write_checkpoint(tmp_path / "a/model"), tmp_path / "expected")
    changes = {
        "auto_map": {"AutoTokenizer": ["tokenization.Tokenizer", None]},
        "layer_types": ["full_attention"] * 2,
        "pruned_heads": {},
        "transformers.js_config": {"kv_cache_dtype": {"fp16": "float16"}},
        "unsloth_fixed": True,
    }
    source = write_checkpoint(tmp_path / "b/model", changes)
    neutral_rules = {"num_beams": 1, "typical_p": 1.0, "min_length": 0, "bad_words_ids": None}
    (source / "generation_config.json").write_text(json.dumps(neutral_rules))
    index = {"weight_map": {"lm_head.weight": "model.safetensors"}}
    (source / "model.safetensors.index.json").write_text(json.dumps(index))
    (source / "checkpoint-500").mkdir()
    for name in (
        *("training_args.bin", "pytorch_model.bin", "optimizer.pt", "model.gguf"),
        *("consolidated.safetensors", "._model.safetensors", "checkpoint-500/model.safetensors"),
    ):
        (source / name).write_text("" if name.startswith(".") else "version https://git-lfs")
    actual = import_model(source, tmp_path / "actual")
    assert (actual / "model.bin").read_bytes() == (expected / "model.bin").read_bytes()


def write_pytorch_shards(directory, tensors):
    """As torch.save does, stores each tensor uncompressed at a multiple of 64 bytes."""
    for index in range(2):
        blocks = (value.tobytes() for value in list(tensors.values())[index::2])
        data = b"".join(bytes(64) + block + bytes(-len(block) % 64) for block in blocks)
        (directory / f"pytorch_model-0000{index + 1}-of-00002.bin").write_bytes(data + b"PK")


@pytest.mark.parametrize(
    ("name", "index"),
    [(UP_NAME, slice(-20, None)), (UP_NAME, (101, 57)), ("model.norm.weight", 95)],
)
def test_pytorch_files_must_hold_the_same_weights(tmp_path, name, index):
    source = write_checkpoint(tmp_path / "source")
    tensors = draw_tensors(BASE_CONFIG)
    write_pytorch_shards(source, tensors)
    import_model(source, tmp_path / "same", "--weight-bits=8")
    tensors[name][index] *= 1.01
    write_pytorch_shards(source, tensors)
    assert_refused(source, "ambiguous", "pytorch_model", name)


def test_failed_import_keeps_the_previous_model(tmp_path):
    output = import_model(write_checkpoint(tmp_path / "valid"), tmp_path / "output")
    previous = (output / "model.bin").read_bytes()
    invalid = write_checkpoint(tmp_path / "invalid", {}, lambda t: t[UP_NAME].put(0, np.nan))
    assert run_import(invalid, output).returncode == 1
    assert [path.read_bytes() for path in output.iterdir()] == [previous]
