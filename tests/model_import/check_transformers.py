"""Tests that need PyTorch and the Hugging Face hub; `./test import` runs them."""

from pathlib import Path

import pytest
from huggingface_hub import snapshot_download

from model_import.checkpoints import (
    CASES,
    PROMPT,
    compute_rms_difference,
    import_model,
    run_reference,
    write_checkpoint,
)
from model_import.float_model import (
    compare_perplexity,
    compute_logits,
    compute_logprobs,
    load_model,
)
from model_import.test_families import RECORDED, TOLERANCES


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


def test_real_model_perplexity_is_near_that_of_float():
    source = snapshot_download(
        "HuggingFaceTB/SmolLM2-135M-Instruct", allow_patterns=["*.json", "*.safetensors"]
    )
    pages = sorted((Path(__file__).parents[2] / "docs").rglob("*.md"))
    text = "\n".join(page.read_text() for page in pages)
    for perplexities in compare_perplexity(source, text, (250, 4000), 8000).values():
        assert perplexities[8] == pytest.approx(perplexities["float"], rel=0.02)
        assert perplexities[5] == pytest.approx(perplexities["float"], rel=0.1)
