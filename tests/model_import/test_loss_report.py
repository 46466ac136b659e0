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


def write_biased_checkpoint(directory, changes, key_channel=7):
    """The slowest RoPE pair, channels 7 and 15, has only a bias of 300 in the queries and keys."""

    def add_biases(tensors):
        for name, value in tensors.items():
            if name.endswith(("q_proj.weight", "k_proj.weight", "q_proj.bias", "k_proj.bias")):
                value[7::8] = 0
            if name.endswith("q_proj.bias"):
                value[7::16] = 300
            if name.endswith("k_proj.bias"):
                value[key_channel::16] = 300
            if "o_proj" in name:
                value *= 10

    return write_checkpoint(directory, CASES["qwen2"] | changes, add_biases)


@pytest.mark.parametrize("key_channel", [7, 15])
def test_key_bias_that_the_softmax_cancels_costs_no_accuracy(tmp_path, key_channel):
    source = write_biased_checkpoint(tmp_path / "s", {"rope_theta": 1e9}, key_channel)
    assert import_with_float_loss(source, 8)[0] < 0.005


def test_key_bias_is_kept_if_it_matters_anywhere_in_the_context(tmp_path):
    """The comparison's 256 positions would not show that its removal changes long prompts."""
    changes = {"rope_theta": 1e7, "max_position_embeddings": 32768}
    source = write_biased_checkpoint(tmp_path / "s", changes)
    result = run_import(source, tmp_path / "output", "--weight-bits=8")
    assert result.returncode == 1
    assert "a lower --max-context may help" in result.stderr
    assert import_with_float_loss(source, 8, "--max-context=1024")[0] < 0.005


def test_key_bias_at_a_right_angle_to_the_query_bias_is_kept(tmp_path):
    """It changes the scores in proportion to the distance, and not to its square."""
    source = write_biased_checkpoint(tmp_path / "s", {"rope_theta": 1e7}, key_channel=15)
    assert import_with_float_loss(source, 8, "--max-divergence=10")[0] > 0.1
