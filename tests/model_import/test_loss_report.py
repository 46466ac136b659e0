"""The import measures its loss against the float checkpoint, and fails if it is large."""

import re

import pytest

from model_import.checkpoints import CASES, import_model, run_import, write_checkpoint


def import_with_float_loss(source_directory, bits, *options):
    """Returns the divergence of the 8-bit model from the float model, and the standard error."""
    result = run_import(
        source_directory, source_directory / "output", f"--weight-bits={bits}", *options
    )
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
def test_inaccurate_conversion_fails_and_keeps_the_previous_model(tmp_path, bits):
    def add_biases(tensors):
        """The biased RoPE pair turns too fast for its bias to be a constant of the softmax."""
        for name, value in tensors.items():
            if name.endswith(("q_proj.bias", "k_proj.bias")):
                value[3::16] = 300
            if "o_proj" in name:
                value *= 10

    source = write_checkpoint(tmp_path / "s", CASES["qwen2"] | {"rope_theta": 1e9}, add_biases)
    output = import_model(write_checkpoint(tmp_path / "valid"), tmp_path / "output")
    previous = (output / "model.bin").read_bytes()
    result = run_import(source, output, f"--weight-bits={bits}")
    assert result.returncode == 1
    assert re.search(r"KL divergence of [\d.]+ nats .* above --max-divergence 0.1", result.stderr)
    assert [path.read_bytes() for path in output.iterdir()] == [previous]
    assert import_with_float_loss(source, bits, "--max-divergence=10")[0] > 0.1
