"""KL divergences of imported models from the float checkpoint and from each other."""

import json
from collections.abc import Iterator
from pathlib import Path

import numpy as np

from accuracy_benchmark.float_model import FloatModel, Floats
from load_tool.station import get_binary_path, run_command

# Neighboring positions are correlated, so standard errors come from the means of such runs.
SEGMENT_ROW_COUNT = 16


def compute_reference_logits(model_directory: Path, tokens: list[int], stride: int) -> Floats:
    output = run_command(
        *(get_binary_path(), "reference", "--model", model_directory),
        *("--logits", "--logit-stride", stride),
        input_text=json.dumps({"prompt": tokens, "max_tokens": 1}),
    )
    return np.ldexp(np.array(json.loads(output)["logits"], np.float32), -16, dtype=np.float32)


def convert_to_logprobs(logits: Floats) -> Floats:
    shifted = logits - logits.max(axis=1, keepdims=True)
    logprobs: Floats = shifted - np.log(np.exp(shifted).sum(axis=1, keepdims=True))
    return logprobs


def compute_divergences(expected: Floats, actual: Floats) -> Floats:
    """Takes log probabilities. Omits position 0, at which some models are very sensitive."""
    divergences: Floats = (np.exp(expected) * (expected - actual)).sum(axis=1)
    return divergences[1:]


def format_mean(values: Floats) -> str:
    segments = np.array_split(values, max(len(values) // SEGMENT_ROW_COUNT, 2))
    error = np.std([segment.mean() for segment in segments], ddof=1) / len(segments) ** 0.5
    return f"{values.mean():.4f} +- {error:.4f}"


def report_divergences(
    source_directory: Path, model_directories: list[Path], windows: list[list[int]], stride: int
) -> Iterator[str]:
    float_model = FloatModel(source_directory)
    parts = []
    for window in windows:
        expected = convert_to_logprobs(float_model.compute_logits(window, stride))
        rows = [
            convert_to_logprobs(compute_reference_logits(directory, window, stride))
            for directory in model_directories
        ]
        parts.append(
            [[compute_divergences(base, row) for row in rows] for base in (expected, rows[0])]
        )
    from_float, from_first = np.concatenate(parts, axis=2)
    yield f"KL on {from_float.shape[1]} positions: from float; less the first model's; from it"
    for index, directory in enumerate(model_directories):
        columns = [from_float[index], from_float[index] - from_float[0], from_first[index]]
        yield f"{directory}: {'; '.join(map(format_mean, columns))}"
