"""Recall of buried numbers by imports of SmolLM2-1.7B-Instruct; `./test import` runs this test."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from huggingface_hub import snapshot_download
from tokenizers import Tokenizer

from accuracy_benchmark.chats import compute_value_logprobs, sample_turns
from load_tool.station import get_binary_path, run_command

CHAT_COUNT = 20  # With 24 facts each.
CHAT_TOKEN_COUNT = 3000


def compute_mean_probability(model_directory, turns, tokenizer):
    def score_chat(seed):
        return compute_value_logprobs(model_directory, turns, tokenizer, seed, CHAT_TOKEN_COUNT)

    with ThreadPoolExecutor(max_workers=4) as executor:
        return np.exp(list(executor.map(score_chat, range(CHAT_COUNT)))).mean()


@pytest.mark.timeout(3600)
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/arithmetic-version-2.md")
def test_default_import_recalls_numbers_as_well_as_arithmetic_version_1(tmp_path):
    source = snapshot_download(
        "HuggingFaceTB/SmolLM2-1.7B-Instruct", allow_patterns=["*.json", "model.safetensors"]
    )
    tokenizer = Tokenizer.from_file(f"{source}/tokenizer.json")
    import_command = (get_binary_path(), "model", "import", source, "--output")
    run_command(*import_command, tmp_path / "default")
    run_command(*import_command, tmp_path / "version-1", "--arithmetic-version", "1")
    turns = sample_turns(tmp_path / "default", tokenizer)

    actual = compute_mean_probability(tmp_path / "default", turns, tokenizer)
    expected = compute_mean_probability(tmp_path / "version-1", turns, tokenizer)
    print(f"Mean probability: {actual:.4f} by default, and {expected:.4f} with version 1")
    assert actual >= expected - 0.005
