"""Tests that need PyTorch and the Hugging Face hub; `./test import` runs them."""

import json
import random
from pathlib import Path

import pytest
import torch
from huggingface_hub import hf_hub_download, snapshot_download
from peft import LoraConfig, get_peft_model
from transformers import AutoConfig, AutoModelForImageTextToText, AutoTokenizer

from load_tool.station import get_binary_path, run_command
from model_import.checkpoints import (
    BASE_CONFIG,
    CASES,
    LLAMA3,
    MISTRAL,
    PROMPT,
    QWEN2,
    QWEN3,
    SMOLLM3,
    YARN,
    compute_rms_difference,
    import_model,
    run_reference,
    write_checkpoint,
    write_tokenizer,
)
from model_import.float_model import (
    compare_perplexity,
    compute_logits,
    compute_logprobs,
    load_model,
)
from model_import.test_families import RECORDED, TOLERANCES
from model_import.test_refusals import assert_refused


@pytest.mark.parametrize("case", CASES)
def test_recording_and_logits_match_transformers(tmp_path, case):
    source = write_checkpoint(tmp_path / "source", CASES[case])
    model = load_model(source)
    assert compute_logprobs(model, PROMPT).tolist() == pytest.approx(RECORDED[case], abs=2e-3)

    model.save_pretrained(source, max_shard_size="200KB")  # Rewrites config.json too.
    (source / "model.safetensors").unlink(missing_ok=True)
    (response,) = run_reference(
        import_model(source, tmp_path / "output", "--weight-bits=8"), [PROMPT], "--logits"
    )
    expected = compute_logits(model, PROMPT).numpy() * 65536
    assert compute_rms_difference(response["logits"], expected) / 65536 < TOLERANCES[8]


def draw_config_changes(generator):
    """Returns a family with seeded shapes, and RoPE keys in any of their locations."""
    changes = generator.choice([{}, MISTRAL, QWEN2, QWEN3, SMOLLM3]) | {
        "head_dim": generator.choice([16, 32, 48]),
        "num_key_value_heads": generator.choice([1, 2, 3, 6]),
        "tie_word_embeddings": generator.random() < 0.5,
        "rms_norm_eps": generator.choice([1e-5, 1e-6]),
    }
    theta = {"rope_theta": generator.choice([300.0, 1e4, 1e6])}
    linear = {"rope_type": "linear", "factor": 2.0}
    scaling = generator.choice([linear, LLAMA3, YARN, YARN | {"mscale": 1, "mscale_all_dim": 0}])
    forms = [
        theta | {"rope_scaling": scaling},
        theta | {"rope_parameters": scaling},
        theta | {"rope_parameters": theta | scaling, "rope_scaling": scaling},
        {"rope_parameters": theta | scaling},
        {"rope_scaling": theta | scaling},
    ]
    return changes | generator.choice(forms)


@pytest.mark.parametrize("seed", range(25))
def test_generated_configuration_matches_transformers(tmp_path, seed):
    source = write_checkpoint(tmp_path / "source", draw_config_changes(random.Random(seed)))
    expected = compute_logits(load_model(source), PROMPT).numpy() * 65536
    (response,) = run_reference(
        import_model(source, tmp_path / "output", "--weight-bits=8"), [PROMPT], "--logits"
    )
    assert compute_rms_difference(response["logits"], expected) / 65536 < TOLERANCES[8]


@pytest.mark.parametrize("is_tied", [False, True])
@pytest.mark.parametrize(
    ("model_type", "case"),
    [("gemma3", "gemma3"), ("mistral3", "ministral3"), ("mistral3", "mistral")],
)
def test_text_model_of_a_multimodal_checkpoint_matches_transformers(
    tmp_path, model_type, case, is_tied
):
    tying = {"tie_word_embeddings": is_tied}
    vision_config = {"hidden_size": 16, "intermediate_size": 16, "num_hidden_layers": 1}
    config = AutoConfig.for_model(
        model_type,
        text_config=BASE_CONFIG | CASES[case] | tying,
        vision_config=vision_config | {"num_attention_heads": 2, "image_size": 224},
        image_token_index=300,
        **tying,
    )
    model = AutoModelForImageTextToText.from_config(config).eval()
    text_model = load_model(write_checkpoint(tmp_path / "text", CASES[case] | tying))
    model.model.language_model.load_state_dict(text_model.model.state_dict())
    model.lm_head.load_state_dict(text_model.lm_head.state_dict())
    model.save_pretrained(tmp_path / "source")
    write_tokenizer(tmp_path / "source")
    (response,) = run_reference(
        import_model(tmp_path / "source", tmp_path / "output", "--weight-bits=8"),
        [PROMPT],
        "--logits",
    )
    expected = compute_logits(model, PROMPT).numpy() * 65536
    assert compute_rms_difference(response["logits"], expected) / 65536 < TOLERANCES[8]


def test_file_of_torch_save_is_compared_in_full(tmp_path):
    source = write_checkpoint(tmp_path / "source", CASES["qwen2"] | {"torch_dtype": "float32"})
    tensors = load_model(source).state_dict()
    torch.save(tensors, source / "pytorch_model.bin")
    import_model(source, tmp_path / "same", "--weight-bits=8")
    tensors["model.embed_tokens.weight"][299, 95] += 1
    torch.save(tensors, source / "pytorch_model.bin")
    assert_refused(source, "ambiguous", "embed_tokens")


def test_published_smollm3_chats_match_transformers():
    name = "HuggingFaceTB/SmolLM3-3B"
    for file_name in (
        "config.json",
        "tokenizer.json",
        "tokenizer_config.json",
        "chat_template.jinja",
    ):
        source = Path(hf_hub_download(name, file_name)).parent
    tokenizer = AutoTokenizer.from_pretrained(source)
    turns = [("user", "Wann säen? 🌾"), ("assistant", "\nIm Mai."), ("user", "Why 12345?")]
    # Without /system_override the prompt has the date, which can change between the two programs.
    for system_text in ("/system_override Be brief.", "/no_think /system_override Be brief."):
        chat = [{"role": role, "content": text} for role, text in [("system", system_text), *turns]]
        output = run_command(
            *(get_binary_path(), "model", "tokenize", "--source", source),
            input_text=json.dumps({"messages": chat}),
        )
        expected = tokenizer.apply_chat_template(chat, add_generation_prompt=True)
        assert json.loads(output)["token_ids"] == expected["input_ids"]


@pytest.mark.parametrize("case", ["llama", "llama_dynamic_tied", "phi3", "qwen2", "gemma3"])
@pytest.mark.parametrize(
    "options",
    [
        {"use_rslora": True, "fan_in_fan_out": True, "lora_alpha": 4},
        {"rank_pattern": {"down_proj": 2}, "alpha_pattern": {r"layers\.1\..*": 16}},
        {"bias": "all", "layers_to_transform": [1], "target_modules": ["o_proj", "down_proj"]},
        {"target_modules": ["embed_tokens", "o_proj"]},
        {"target_modules": ["lm_head"], "lora_alpha": 32},
        {"target_modules": ["embed_tokens", "o_proj"], "ensure_weight_tying": True},
        {"modules_to_save": ["embed_tokens", "norm"]},
        {"modules_to_save": ["lm_head"]},
        {"modules_to_save": ["embed_tokens"], "ensure_weight_tying": True},
    ],
    ids=str,
)
def test_adapter_logits_match_peft(tmp_path, case, options):
    source = write_checkpoint(tmp_path / "source", CASES[case])
    torch.manual_seed(1)
    config = LoraConfig(**{"r": 4, "target_modules": "all-linear"} | options)
    model = get_peft_model(load_model(source), config).eval()
    base_logits = compute_logits(model, PROMPT)
    for parameter in model.parameters():
        if parameter.requires_grad:
            parameter.data += torch.randn_like(parameter) / 30
    model.save_pretrained(source)
    (response,) = run_reference(
        import_model(source, tmp_path / "output", "--weight-bits=8"), [PROMPT], "--logits"
    )
    expected = compute_logits(model, PROMPT)
    error = compute_rms_difference(response["logits"], expected * 65536) / 65536
    assert error < min(TOLERANCES[8], compute_rms_difference(base_logits, expected) / 3)


@pytest.mark.parametrize("saved_modules", [None, ["lm_head"], ["embed_tokens", "lm_head"]], ids=str)
@pytest.mark.parametrize("case", ["llama", "llama_dynamic_tied"])
def test_adapter_with_added_tokens_matches_peft(tmp_path, case, saved_modules):
    source = write_checkpoint(tmp_path / "source", CASES[case])
    torch.manual_seed(1)
    base = load_model(source)
    base.resize_token_embeddings(304, mean_resizing=False)
    config = LoraConfig(
        target_modules=["o_proj"], init_lora_weights=False, modules_to_save=saved_modules
    )
    model = get_peft_model(base, config)
    for name, parameter in model.named_parameters():
        if "modules_to_save" in name:
            parameter.data += torch.randn_like(parameter) / 30
    model.eval().save_pretrained(source)
    assert_refused(source, "embed_tokens.weight has shape [304,96]")
    base.config.save_pretrained(source)
    prompt = [*PROMPT, 303]
    (response,) = run_reference(
        import_model(source, tmp_path / "output", "--weight-bits=8"), [prompt], "--logits"
    )
    expected = compute_logits(model, prompt) * 65536
    assert compute_rms_difference(response["logits"], expected) / 65536 < TOLERANCES[8]


def test_real_model_perplexity_is_near_that_of_float():
    source = snapshot_download(
        "HuggingFaceTB/SmolLM2-360M-Instruct", allow_patterns=["*.json", "*.safetensors"]
    )
    pages = sorted((Path(__file__).parents[2] / "docs").rglob("*.md"))
    text = "\n".join(page.read_text() for page in pages)
    for perplexities in compare_perplexity(source, text, (250, 4000), 8000).values():
        assert perplexities[8] == pytest.approx(perplexities["float"], rel=0.02)
        assert perplexities[5] == pytest.approx(perplexities["float"], rel=0.1)
