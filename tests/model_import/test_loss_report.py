"""The import measures its loss against the float checkpoint, and warns of a large one."""

import re

import pytest

from model_import.checkpoints import CASES, run_import, write_checkpoint


def import_with_float_loss(source_directory, bits):
    """Returns the divergence of the 8-bit model from the float model, and the standard error."""
    result = run_import(source_directory, source_directory / "output", f"--weight-bits={bits}")
    assert result.returncode == 0, result.stderr
    reported = re.search(r"against the float model .* KL divergence (-?[\d.]+) nats", result.stdout)
    assert reported, result.stdout
    return float(reported[1]), result.stderr


@pytest.mark.parametrize("case", CASES)
def test_float_model_agrees_with_an_accurate_import(tmp_path, case):
    divergence, errors = import_with_float_loss(write_checkpoint(tmp_path / "s", CASES[case]), 8)
    assert 0 < divergence < 0.005
    assert "KL divergence" not in errors


@pytest.mark.parametrize("bits", [8, 5])
def test_loss_from_large_query_and_key_biases_gives_a_warning(tmp_path, bits):
    def add_biases(tensors):
        """The slowest RoPE pair adds a constant to the scores, which the softmax cancels."""
        for name, value in tensors.items():
            if name.endswith(("q_proj.bias", "k_proj.bias")):
                value[7::16] = 300
            if name.endswith(("q_proj.weight", "k_proj.weight")):
                value[7::8] = 0
            if "o_proj" in name:
                value *= 10

    source = write_checkpoint(tmp_path / "s", CASES["qwen2"] | {"rope_theta": 1e9}, add_biases)
    divergence, errors = import_with_float_loss(source, bits)
    assert divergence > 0.1
    assert "warning: the KL divergence from the float model is above 0.1 nats" in errors
    assert "--weight-bits 8 loses less" not in errors
