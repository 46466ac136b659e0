"""An import with a LoRA adapter equals the import of weights that NumPy has merged.

check_transformers.py compares adapters that PEFT has saved with PEFT's own outputs.
"""

import json
import os

import numpy as np
import pytest

from model_import.checkpoints import (
    BASE_CONFIG,
    CASES,
    PROMPT,
    compute_rms_difference,
    draw_tensors,
    import_model,
    run_import,
    run_reference,
    write_checkpoint,
    write_safetensors,
)
from model_import.test_refusals import assert_refused

EMBEDDINGS = "model.embed_tokens"
QUERY = "model.layers.0.self_attn.q_proj"
VALUE = "model.layers.1.self_attn.v_proj"
DOWN = "model.layers.1.mlp.down_proj"
FUSED_QKV = "model.layers.0.self_attn.qkv_proj"
FUSED_GATE_UP = "model.layers.1.mlp.gate_up_proj"
# As PEFT 0.22 saves it, without most of the null members.
ADAPTER_CONFIG = {
    "peft_type": "LORA",
    "task_type": "CAUSAL_LM",
    "r": 4,
    "lora_alpha": 8,
    "lora_dropout": 0.05,
    "bias": "none",
    "init_lora_weights": True,
    "target_modules": ["q_proj"],
    "rank_pattern": {},
    "loftq_config": {},
    "megatron_core": "megatron.core",
    "qalora_group_size": 16,
    "use_dora": False,
    "layer_replication": None,
}


def draw_adapter(tensors, ranks_and_scales):
    """Returns the adapter's tensors, and the merged matrices."""
    random = np.random.RandomState(2)
    adapter, merged = {}, {}
    for module, (rank, scale) in ranks_and_scales.items():
        weight = tensors[f"{module}.weight"]
        is_embedding = module == EMBEDDINGS
        output_size, input_size = weight.T.shape if is_embedding else weight.shape
        a = random.randn(rank, input_size).astype(np.float32) / 20
        b = random.randn(output_size, rank).astype(np.float32) / 5
        pattern = "{}.lora_embedding_{}" if is_embedding else "{}.lora_{}.weight"
        adapter |= {pattern.format(module, "A"): a, pattern.format(module, "B"): b}
        merged[f"{module}.weight"] = weight + scale * ((b @ a).T if is_embedding else b @ a)
    return adapter, merged


def write_adapter(directory, adapter, config_changes=None):
    config = ADAPTER_CONFIG | {"base_model_name_or_path": str(directory)} | (config_changes or {})
    (directory / "adapter_config.json").write_text(
        json.dumps(config, indent=2),
        encoding="utf-8-sig",
        newline="\r\n",
    )
    tensors = {f"base_model.model.{name}": value for name, value in adapter.items()}
    write_safetensors(directory / "adapter_model.safetensors", tensors)
    return directory


def compute_logits(source):
    model = import_model(source, source / "output", "--weight-bits=8")
    return np.array(run_reference(model, [PROMPT], "--logits")[0]["logits"]) / 65536


def assert_adapter_gives(directory, changes, adapter, config_changes, merged):
    source = write_checkpoint(directory / "source", changes)
    base_logits = compute_logits(source)
    logits = compute_logits(write_adapter(source, adapter, config_changes))
    expected = compute_logits(
        write_checkpoint(directory / "merged", changes, lambda tensors: tensors.update(merged))
    )
    # The two merges round differently, which can change some 8-bit values.
    assert compute_rms_difference(logits, expected) < 0.05
    assert compute_rms_difference(base_logits, expected) > 0.25


@pytest.mark.parametrize(
    ("changes", "config_changes", "ranks_and_scales"),
    [
        ({}, {}, {QUERY: (4, 2), VALUE: (4, 2), DOWN: (4, 2)}),
        ({}, {"use_rslora": True, "r": 16}, {DOWN: (16, 2)}),
        ({}, {"fan_in_fan_out": True}, {QUERY: (4, 2), DOWN: (4, 2)}),
        (
            {},
            {
                "rank_pattern": {r"layers\.1\.mlp\.\w+": 2, "proj": 3},
                "alpha_pattern": {"v_proj": 24, "[qv]_proj": 2, "^down_proj": 99},
            },
            {QUERY: (4, 0.5), VALUE: (4, 6), DOWN: (2, 4)},
        ),
        ({}, {}, {EMBEDDINGS: (4, 2), "lm_head": (4, 2)}),
        (
            CASES["phi3"] | {"torch_dtype": "float32"},
            {},
            {FUSED_QKV: (4, 2), FUSED_GATE_UP: (4, 2)},
        ),
    ],
)
def test_adapter_is_merged(tmp_path, changes, config_changes, ranks_and_scales):
    adapter, merged = draw_adapter(draw_tensors(BASE_CONFIG | changes), ranks_and_scales)
    assert_adapter_gives(tmp_path, changes, adapter, config_changes, merged)


@pytest.mark.parametrize("saves_head", [False, True])
def test_embedding_update_does_not_reach_a_tied_head(tmp_path, saves_head):
    changes = {"tie_word_embeddings": True}
    tensors = draw_tensors(BASE_CONFIG | changes)
    tensors[f"{EMBEDDINGS}.weight"] = saved_embeddings = tensors[f"{EMBEDDINGS}.weight"][::-1]
    adapter, merged = draw_adapter(tensors, {EMBEDDINGS: (4, 2)})
    adapter[f"{EMBEDDINGS}.base_layer.weight"] = merged["lm_head.weight"] = saved_embeddings
    if saves_head:
        adapter["lm_head.base_layer.weight"] = saved_embeddings
    assert_adapter_gives(tmp_path, changes, adapter, {}, merged)


def test_saved_modules_replace_the_base_tensors(tmp_path):
    tensors = draw_tensors(BASE_CONFIG)
    adapter, merged = draw_adapter(tensors, {QUERY: (4, 2)})
    saved = {name: tensors[name][::-1] for name in ("lm_head.weight", "model.norm.weight")}
    config_changes = {"modules_to_save": ["lm_head", "norm"]}
    assert_adapter_gives(tmp_path, {}, adapter | saved, config_changes, merged | saved)


def test_saved_module_may_have_the_copies_of_its_wrapper(tmp_path):
    tensors = draw_tensors(BASE_CONFIG)
    adapter, merged = draw_adapter(tensors, {QUERY: (4, 2)})
    merged["lm_head.weight"] = trained = tensors["lm_head.weight"][::-1]
    adapter["lm_head.weight"] = adapter["lm_head.modules_to_save.weight"] = trained
    adapter["lm_head.original_module.weight"] = tensors["lm_head.weight"]
    assert_adapter_gives(tmp_path, {}, adapter, {"modules_to_save": ["lm_head"]}, merged)


@pytest.fixture
def adapter():
    return draw_adapter(draw_tensors(BASE_CONFIG), {QUERY: (4, 2)})[0]


@pytest.mark.parametrize(
    ("config_changes", "expected"),
    [
        ({"use_dora": True}, "use_dora true"),
        ({"peft_type": "IA3"}, 'peft_type "IA3"'),
        ({"task_type": "SEQ_CLS"}, 'task_type "SEQ_CLS"'),
        ({"init_lora_weights": "pissa_niter_4"}, 'init_lora_weights "pissa_niter_4"'),
        ({"layer_replication": [[0, 2], [1, 2]]}, "layer_replication"),
        ({"alora_invocation_tokens": [5]}, "alora_invocation_tokens [5]"),
        ({"use_future_variant": True}, "use_future_variant true"),
        ({"lora_alpha": "8"}, 'lora_alpha "8"'),
        ({"alpha_pattern": {"q_proj(": 1}}, "alpha_pattern: invalid regular expression"),
        ({"rank_pattern": ["q_proj"]}, 'rank_pattern ["q_proj"]'),
        ({"r": 8}, "has shape [4,96], and adapter_config.json and the base model imply [8,96]"),
    ],
)
def test_unsupported_adapter_configuration(tmp_path, adapter, config_changes, expected):
    source = write_adapter(write_checkpoint(tmp_path / "source"), adapter, config_changes)
    assert_refused(source, "adapter_config.json", expected)


@pytest.mark.parametrize(
    ("edit_adapter", "expected"),
    [
        (lambda tensors: tensors.pop(f"{QUERY}.lora_B.weight"), "lora_B.weight is missing"),
        (lambda tensors: tensors.clear(), "has no tensors"),
        (lambda tensors: tensors[f"{QUERY}.lora_A.weight"].put(3, np.nan), "contains nan"),
        (lambda tensors: tensors.update({f"{QUERY}.lora_B.bias": np.ones(96)}), "lora_B.bias"),
        (lambda tensors: tensors.update({"model.layers.7.lora_A": np.ones(2)}), "layers.7"),
    ],
)
def test_unexpected_adapter_tensors(tmp_path, adapter, edit_adapter, expected):
    edit_adapter(adapter)
    source = write_adapter(write_checkpoint(tmp_path / "source"), adapter)
    assert_refused(source, "adapter_model.safetensors", expected)


@pytest.mark.parametrize(
    ("removed_names", "expected"),
    [
        (["adapter_config.json"], "incomplete adapter"),
        (["adapter_model.safetensors"], "incomplete adapter"),
        (["model.safetensors", "config.json"], 'its base model "owner/base"'),
    ],
)
def test_incomplete_directory(tmp_path, adapter, removed_names, expected):
    config = {"base_model_name_or_path": "owner/base"}
    source = write_adapter(write_checkpoint(tmp_path / "source"), adapter, config)
    for name in removed_names:
        (source / name).unlink()
    assert_refused(source, expected)


def test_adapter_is_not_applied_to_merged_weights(tmp_path):
    adapter, merged = draw_adapter(draw_tensors(BASE_CONFIG), {QUERY: (4, 2), DOWN: (4, 2)})
    source = write_checkpoint(tmp_path / "source", {}, lambda tensors: tensors.update(merged))
    assert_refused(write_adapter(source, adapter), "already contain this adapter")


@pytest.mark.parametrize("location", ["directory", "cache"])
@pytest.mark.parametrize("weights", ["other", "merged"])
def test_adapter_is_merged_only_into_its_base_model(tmp_path, monkeypatch, location, weights):
    monkeypatch.setenv("HF_HUB_CACHE", str(tmp_path / "cache"))
    repository = tmp_path / location / "models--owner--base"
    base = write_checkpoint(repository / "snapshots/0123")
    (repository / "refs").mkdir()
    (repository / "refs/main").write_text("0123")
    config = {"base_model_name_or_path": str(base) if location == "directory" else "owner/base"}
    tensors = draw_tensors(BASE_CONFIG)
    # As weak as an adapter after a few steps of training.
    adapter, changed = draw_adapter(tensors, {QUERY: (4, 0.002)})
    config["lora_alpha"] = 0.008
    if weights == "other":
        changed = {f"{QUERY}.weight": tensors[f"{QUERY}.weight"][::-1]}
    source = write_checkpoint(tmp_path / "right", {"torch_dtype": "bfloat16"})
    result = run_import(
        write_adapter(source, adapter, config), source / "output", "--weight-bits=8"
    )
    if result.returncode != 0:
        pytest.fail(result.stderr)
    source = write_checkpoint(tmp_path / "wrong", {}, lambda values: values.update(changed))
    assert_refused(write_adapter(source, adapter, config), QUERY, "the adapter's base model")


@pytest.mark.parametrize(
    ("name", "expected"),
    [
        ("owner/base", "not on this machine"),
        (None, "base_model_name_or_path is not set"),
        ("renamed", "which lacks"),
        ("truncated", "which is unreadable"),
    ],
)
def test_adapter_without_a_comparable_base_needs_the_option(
    tmp_path, monkeypatch, adapter, name, expected
):
    monkeypatch.setenv("HF_HUB_CACHE", str(tmp_path / "cache"))
    if name in ("renamed", "truncated"):
        base = write_checkpoint(tmp_path / name)
        write_safetensors(base / "model.safetensors", {"other.weight": np.ones(2)})
        if name == "truncated":
            os.truncate(base / "model.safetensors", 9)
        name = str(base)
    config = {"base_model_name_or_path": name}
    source = write_adapter(write_checkpoint(tmp_path / "source"), adapter, config)
    assert_refused(source, expected, "--trust-adapter-base")
    import_model(source, tmp_path / "trusted", "--weight-bits=8", "--trust-adapter-base")


def test_pytorch_copy_of_the_adapter_must_hold_the_same_weights(tmp_path):
    adapter, _ = draw_adapter(draw_tensors(BASE_CONFIG), {QUERY: (4, 2)})
    source = write_adapter(write_checkpoint(tmp_path / "source"), adapter)
    factors = np.concatenate(list(adapter.values()), axis=None)
    factors.tofile(source / "adapter_model.bin")
    import_model(source, tmp_path / "same", "--weight-bits=8")
    (factors * 2).tofile(source / "adapter_model.bin")
    assert_refused(source, "ambiguous", "adapter_model*.bin")
