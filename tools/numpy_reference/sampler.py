"""The sampler of docs/reference/arithmetic.md, under the same names."""

from collections import Counter
from dataclasses import dataclass, field

import numpy as np

from numpy_reference.model_file import Vector
from numpy_reference.operations import exp2


@dataclass
class Parameters:
    """All except the seed and the two counts are in units of 2^-16."""

    seed: int = 0
    temperature: int = 65536
    top_p: int = 65536
    top_k: int = 0
    min_p: int = 0
    repetition_penalty: int = 65536
    repeat_last_n: int = 0
    frequency_penalty: int = 0
    presence_penalty: int = 0
    logit_bias: dict[int, int] = field(default_factory=dict)


def split_mix_64(seed: int, index: int) -> int:
    value = (seed + (index + 1) * 0x9E3779B97F4A7C15) % 2**64
    value = (value ^ (value >> 30)) * 0xBF58476D1CE4E5B9 % 2**64
    value = (value ^ (value >> 27)) * 0x94D049BB133111EB % 2**64
    return value ^ (value >> 31)


def saturate_logit(value: int) -> int:
    return max(min(value, 2**30), -(2**30))


def adjust_logits(
    logits: Vector, parameters: Parameters, prompt: list[int], answer: list[int]
) -> Vector:
    values = logits.tolist()
    for token, bias in parameters.logit_bias.items():
        values[token] = saturate_logit(values[token] + bias)
    factor = parameters.repetition_penalty
    for token in set((prompt + answer)[-parameters.repeat_last_n :]):
        value = values[token]
        values[token] = saturate_logit(
            (value << 16) // factor if value > 0 else value * factor >> 16
        )
    for token, count in Counter(answer).items():
        penalty = count * parameters.frequency_penalty + parameters.presence_penalty
        values[token] = saturate_logit(values[token] - penalty)
    return np.array(values, np.int64)


def compute_weights(logits: Vector, temperature: int) -> Vector:
    distances = (logits.max() - logits).astype(object) * (6196328019 // temperature) >> 16
    return exp2(distances.astype(np.int64))


def sample(logits: Vector, parameters: Parameters, position: int) -> int:
    if parameters.temperature == 0:
        return int(logits.argmax())
    weights = compute_weights(logits, parameters.temperature)
    if parameters.top_k > 0:
        weights[logits < np.sort(logits)[-parameters.top_k]] = 0
    weights[weights < parameters.min_p << 14] = 0
    if parameters.top_p < 65536:
        required = (int(weights.sum()) * parameters.top_p >> 16) + 1
        descending = np.sort(weights)[::-1]
        weights[weights < descending[np.searchsorted(descending.cumsum(), required)]] = 0
    target = split_mix_64(parameters.seed, position) * int(weights.sum()) >> 64
    return int(np.searchsorted(weights.cumsum(), target, side="right"))


def compute_logprobs(logits: Vector) -> Vector:
    total = int(compute_weights(logits, 65536).sum())
    log2 = total.bit_length() - 31
    mantissa = total >> log2
    for _ in range(20):
        mantissa = mantissa * mantissa >> 30
        log2 = 2 * log2 + (mantissa >> 31)
        mantissa >>= mantissa >> 31
    logprobs: Vector = np.maximum(logits - logits.max() - (log2 * 2977044472 >> 36), -(2**30))
    return logprobs
