"""Imported checkpoints agree with log probabilities recorded from transformers."""

import json
import os
import re
from pathlib import Path

import pytest

from load_tool.checker import compute_reference_answers
from model_import.checkpoints import (
    CASES,
    PROMPT,
    compute_rms_difference,
    import_model,
    run_import,
    run_reference,
    write_checkpoint,
)

RECORDED = json.loads(Path(__file__).with_name("transformers_logprobs.json").read_text())
# Root mean square difference of log probabilities, in nats, by weight bits.
TOLERANCES = {8: 0.08, 5: 0.4, 4: 0.6}


def measure_error(source_directory, case, bits=8):
    model = import_model(source_directory, source_directory / "output", f"--weight-bits={bits}")
    (response,) = run_reference(model, [PROMPT], "--perplexity")
    return compute_rms_difference(response["prompt_logprobs"], RECORDED[case])


@pytest.mark.parametrize("bits", TOLERANCES)
@pytest.mark.parametrize("case", CASES)
def test_logprobs_match_transformers(tmp_path, case, bits):
    source = write_checkpoint(tmp_path / "source", CASES[case])
    assert measure_error(source, case, bits) < TOLERANCES[bits]


def test_tolerance_separates_the_cases():
    for case in CASES:
        for other in CASES.keys() - {case}:
            assert compute_rms_difference(RECORDED[case], RECORDED[other]) > 5 * TOLERANCES[8]


@pytest.mark.parametrize("case", ["llama", "qwen2", "qwen3"])
def test_outlier_channels_are_balanced(tmp_path, case):
    """Multiplying a channel by 16 and dividing its consumer by 16 leaves the model's function."""
    head_size = CASES[case].get("head_dim", 16)

    def add_outliers(tensors):
        for name, value in tensors.items():
            for prefix, factor in [("q", 1 / 16), ("k", 16)]:
                if f".{prefix}_{'norm' if case == 'qwen3' else 'proj'}." in name:
                    value[1 :: head_size // 2] *= factor
            if "up_proj" in name:
                value[::40] *= 16
            if "down_proj" in name:
                value[:, ::40] /= 16

    source = write_checkpoint(tmp_path / "source", CASES[case], add_outliers)
    assert measure_error(source, case) < TOLERANCES[8]


def test_output_does_not_depend_on_files_encoding_or_thread_count(tmp_path):
    expected = import_model(write_checkpoint(tmp_path / "a" / "model"), tmp_path / "expected")
    source = write_checkpoint(tmp_path / "b" / "model", file_count=3)
    for path in [source / "config.json", source / "model.safetensors.index.json"]:
        path.write_text(path.read_text(), encoding="utf-8-sig", newline="\r\n")
    one_cpu = ["taskset", "--cpu-list", str(min(os.sched_getaffinity(0)))]
    assert run_import(source, tmp_path / "actual", launcher=one_cpu).returncode == 0
    assert (tmp_path / "actual/model.bin").read_bytes() == (expected / "model.bin").read_bytes()


@pytest.mark.parametrize(
    ("changes", "context_length"),
    [
        (CASES["mistral"], 128),
        (CASES["mistral"] | {"sliding_window": None}, 256),
        (CASES["phi3"], 256),
        (CASES["phi3"] | {"sliding_window": 47}, 47),
        ({"max_position_embeddings": 2}, 2),
        (CASES["qwen2"], 256),
        (CASES["qwen2"] | {"use_sliding_window": True}, 8),
        (CASES["qwen3"] | {"max_position_embeddings": 32}, 256),
        (CASES["llama_rope_linear"], 1024),
        (CASES["llama_rope_linear"] | {"max_sequence_length": 512}, 512),
        (CASES["llama_rope_linear"] | {"original_max_position_embeddings": 64}, 256),
        (CASES["llama_dynamic_tied"], 256),
        ({"max_position_embeddings": 1_000_000}, 131072),
    ],
)
def test_context_is_limited_to_what_is_exact(tmp_path, changes, context_length):
    result = run_import(write_checkpoint(tmp_path / "source", changes), tmp_path / "output")
    assert f"context of {context_length} tokens" in result.stdout


@pytest.mark.parametrize(("stated_length", "context_length"), [(64, 256), (256, 256), (1e30, 1024)])
def test_linear_scaling_stays_within_the_tokenizers_length(tmp_path, stated_length, context_length):
    source = write_checkpoint(tmp_path / "source", CASES["llama_rope_linear"])
    (source / "tokenizer_config.json").write_text(json.dumps({"model_max_length": stated_length}))
    result = run_import(source, tmp_path / "output", "--weight-bits=8")
    assert f"context of {context_length} tokens" in result.stdout


def test_progress_and_name_are_reported(tmp_path):
    source = write_checkpoint(tmp_path / "models--owner--some-model/snapshots/0123")
    result = run_import(f"{source}/", tmp_path / "output")
    assert re.search(r"\d+% converting to 5 bits, about \d+ (s|min) left", result.stderr)
    assert "wrote owner/some-model " in result.stdout
    assert "wrote other " in run_import(source, tmp_path / "output", "--name", "other").stdout


def test_zero_tensors_are_imported(tmp_path):
    def zero_tensors(tensors):
        for value in tensors.values():
            value[...] = 0

    source = write_checkpoint(tmp_path / "source", CASES["qwen2"], zero_tensors)
    (response,) = run_reference(import_model(source, tmp_path / "output"), [PROMPT], "--perplexity")
    assert response["perplexity"] == pytest.approx(300)


@pytest.mark.parametrize("generation_config", [{"do_sample": False}, {"top_k": 1}])
def test_generation_config_supplies_sampling_defaults(tmp_path, generation_config):
    source = write_checkpoint(tmp_path / "source")
    (source / "generation_config.json").write_text(json.dumps(generation_config))
    model = import_model(source, tmp_path / "output", "--weight-bits=8")
    body = {"prompt": [1, 2], "max_tokens": 20, "seed": 1, "ignore_eos": True}
    default_answer, greedy_answer, sampled_answer = compute_reference_answers(
        model, [body, body | {"temperature": 0}, body | {"temperature": 1, "top_k": 0}]
    )
    assert default_answer == greedy_answer != sampled_answer
