"""The import measures its loss against the float checkpoint, and fails if it is large."""

import re

import pytest

from model_import.checkpoints import CASES, import_model, run_import, write_checkpoint
from numpy_reference.model_file import ModelFile

# Version 1 has no separate key bias, so large biases can ruin it.
VERSION_1 = "--arithmetic-version=1"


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
    source = write_checkpoint(tmp_path / "s", CASES[case])
    divergence, errors = import_with_float_loss(source, 8, "--narrow-cache")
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
    result = run_import(source, output, f"--weight-bits={bits}", VERSION_1)
    assert result.returncode == 1
    assert re.search(r"KL divergence of [\d.]+ nats .* above --max-divergence 0.1", result.stderr)
    assert [path.read_bytes() for path in output.iterdir()] == [previous]
    assert import_with_float_loss(source, bits, "--max-divergence=10", VERSION_1)[0] > 0.1


def test_limit_applies_to_the_rounding_of_the_weights(tmp_path):
    """This model's divergence is about 0.001 nats at 8 bits, and 0.03 at 5 bits."""
    source, output = write_checkpoint(tmp_path / "source"), tmp_path / "output"
    result = run_import(source, output, "--weight-bits=5", "--max-divergence=0.01")
    assert result.returncode == 1
    assert re.search(r"the 5-bit model has a KL .* above --max-divergence 0.01", result.stderr)
    assert not list(output.iterdir())
    import_model(source, output, "--max-divergence=0.01")
    expected = import_model(source, tmp_path / "expected", "--weight-bits=8")
    assert (output / "model.bin").read_bytes() == (expected / "model.bin").read_bytes()


def test_error_for_a_limit_of_zero_is_short(tmp_path):
    result = run_import(tmp_path, tmp_path / "output", "--max-divergence=0")
    assert result.returncode != 0
    assert "--max-divergence" in result.stderr
    assert len(result.stderr) < 200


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
    assert import_with_float_loss(source, 8, VERSION_1)[0] < 0.005


def test_key_bias_is_kept_if_it_matters_anywhere_in_the_context(tmp_path):
    """The comparison's 256 positions would not show that its removal changes long prompts."""
    changes = {"rope_theta": 1e7, "max_position_embeddings": 32768}
    source = write_biased_checkpoint(tmp_path / "s", changes)
    result = run_import(source, tmp_path / "output", "--weight-bits=8", VERSION_1)
    assert result.returncode == 1
    assert "a lower --max-context may help" in result.stderr
    assert import_with_float_loss(source, 8, "--max-context=1024", VERSION_1)[0] < 0.005


def test_key_bias_at_a_right_angle_to_the_query_bias_is_kept(tmp_path):
    """It changes the scores in proportion to the distance, and not to its square."""
    source = write_biased_checkpoint(tmp_path / "s", {"rope_theta": 1e7}, key_channel=15)
    assert import_with_float_loss(source, 8, "--max-divergence=10", VERSION_1)[0] > 0.1


@pytest.mark.parametrize("cache_option", ["--narrow-cache", "--no-narrow-cache"])
@pytest.mark.parametrize("key_channel", [7, 15])
@pytest.mark.parametrize("rope_theta", [3, 1e4, 1e7])
def test_version_2_keeps_large_biases_exact_at_any_frequency(
    tmp_path, rope_theta, key_channel, cache_option
):
    """The biased pair turns by 0.38, 3e-4 or 8e-7 radians per position."""
    source = write_biased_checkpoint(tmp_path / "s", {"rope_theta": rope_theta}, key_channel)
    assert import_with_float_loss(source, 8, cache_option)[0] < 0.02


def test_only_large_key_biases_are_separate(tmp_path):
    def shrink_key_biases(tensors):
        for name, value in tensors.items():
            if name.endswith("k_proj.bias"):
                value /= 4

    for name, source, expected_channels in [
        ("small", write_checkpoint(tmp_path / "a", CASES["qwen2"], shrink_key_biases), []),
        ("large", write_biased_checkpoint(tmp_path / "b", {}), [7, 23]),
    ]:
        model = ModelFile(import_model(source, tmp_path / name, "--weight-bits=8"))
        bias = model.read_integers("layer.1.separate_key_bias", "<i4")
        assert bias.any() == bool(expected_channels)
        assert bias[expected_channels].all()
