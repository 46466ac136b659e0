"""Calibration lowers the loss of a 5-bit import, and the import reports that loss."""

import re

import numpy as np
import pytest

from model_import.checkpoints import (
    CASES,
    PROMPT,
    import_model,
    run_import,
    run_reference,
    write_checkpoint,
)
from numpy_reference.model_file import ModelFile

TEXT = "".join(f"Field {index} yields {index * 37 % 101} t of maïze.\n" for index in range(200))


def compute_logprobs(model_directory):
    (response,) = run_reference(model_directory, [PROMPT], "--logits")
    logits = np.array(response["logits"]) / 65536
    return logits - np.logaddexp.reduce(logits, axis=1, keepdims=True)


def measure_divergence(source):
    """Returns the result of a default import, and its divergence from the 8-bit one on PROMPT."""
    expected = compute_logprobs(import_model(source, source / "8", "--weight-bits=8"))
    result = run_import(source, source / "5")
    differences = expected - compute_logprobs(source / "5")
    return result, (np.exp(expected) * differences).sum(axis=1).mean()


def test_default_import_has_5_bits_and_reports_its_loss(tmp_path):
    result, divergence = measure_divergence(write_checkpoint(tmp_path / "source"))
    reported = re.search(r"held-out tokens: KL divergence ([\d.]+) nats", result.stdout)
    assert float(reported[1]) == pytest.approx(divergence, rel=0.3)
    assert [path.name for path in (tmp_path / "source/5").iterdir()] == ["model.bin"]
    model = ModelFile(tmp_path / "source/5")
    assert model.config["matrix_weight_bits"] == [5] * 8 + [6]
    assert model.read_matrix(2).std() == pytest.approx(4.3, rel=0.02)


def test_outlier_input_channels_are_balanced(tmp_path):
    """Multiplying a norm weight by 16 and dividing its columns by 16 leaves the function."""

    def add_outliers(tensors):
        for name, value in tensors.items():
            if name.endswith("norm.weight"):
                value[::24] *= 16
            if re.search(r"\.(q|k|v|gate|up)_proj|lm_head", name):
                value[:, ::24] /= 16
            if "v_proj" in name:
                value[::16] *= 16
            if "o_proj" in name:
                value[:, ::16] /= 16

    _, expected = measure_divergence(write_checkpoint(tmp_path / "plain"))
    source = write_checkpoint(tmp_path / "outliers", {}, add_outliers)
    assert run_import(source, source / "5").returncode == 0
    reference = compute_logprobs(tmp_path / "plain/8")
    differences = reference - compute_logprobs(source / "5")
    assert (np.exp(reference) * differences).sum(axis=1).mean() < 1.5 * expected


def test_large_query_bias_gets_finer_steps(tmp_path):
    def enlarge_bias(tensors):
        tensors["model.layers.0.self_attn.q_proj.bias"] *= 30
        tensors["model.layers.0.self_attn.o_proj.weight"] *= 3

    result, _ = measure_divergence(
        write_checkpoint(tmp_path / "source", CASES["qwen2"], enlarge_bias)
    )
    assert "weights for the QKV matrix of layer 0" in result.stderr
    model = ModelFile(tmp_path / "source/5")
    assert model.config["matrix_weight_bits"][0] > 5
    assert model.config["matrix_weight_bits"][2:8] == [5] * 6
    assert model.read_matrix(0).std() > 8


def test_calibration_file_is_used_however_it_was_saved(tmp_path):
    source = write_checkpoint(tmp_path / "source")

    def import_with_text(text, **options):
        (tmp_path / "text.txt").write_text(text, **options)
        output = import_model(source, tmp_path / "out", "--calibration-file", tmp_path / "text.txt")
        return (output / "model.bin").read_bytes()

    expected = import_with_text(TEXT, encoding="utf-8")
    assert import_with_text(TEXT, encoding="utf-8-sig", newline="\r\n") == expected
    assert import_with_text(TEXT.upper(), encoding="utf-8") != expected


@pytest.mark.parametrize(
    ("content", "options", "expected"),
    [
        (b"too short", [], "it has 9 bytes; expected 4096 to"),
        (TEXT.encode("utf-16"), [], "save it as UTF-8"),
        (None, [], "No such file"),
        (TEXT.encode(), ["--weight-bits=8"], "uses no calibration"),
    ],
    ids=["short", "utf16", "missing", "8_bits"],
)
def test_unusable_calibration_file_is_refused(tmp_path, content, options, expected):
    path = tmp_path / "text.txt"
    if content is not None:
        path.write_bytes(content)
    source = write_checkpoint(tmp_path / "source")
    result = run_import(source, tmp_path / "output", "--calibration-file", path, *options)
    assert result.returncode == 1
    assert expected in result.stderr
    assert not (tmp_path / "output").exists()
