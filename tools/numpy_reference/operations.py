"""The operations and the sampler of docs/reference/arithmetic.md, under the same names."""

import math
from collections.abc import Iterable
from fractions import Fraction
from typing import NamedTuple

import numpy as np

from numpy_reference.model_file import ScaledVector, Vector

NARROW_LIMIT_BITS = 30
WIDE_LIMIT_BITS = 60


class Scale(NamedTuple):
    mantissa: int
    exponent: int


WIDE_UNIT = Scale(2**14, -46)


def round_shift(values: Vector, shift: int) -> Vector:
    return (values + ((1 << shift) >> 1)) >> shift


def clamp(values: Vector, limit_bits: int) -> Vector:
    return np.clip(values, -(2**limit_bits), 2**limit_bits)


def rescale(values: Vector, exponent: int, limit_bits: int) -> Vector:
    """Uses unbounded integers, so that the page's 64-bit shortcuts are checked too."""
    exact = values.astype(object)
    shifted = exact << exponent if exponent >= 0 else round_shift(exact, -exponent)
    return clamp(shifted, limit_bits).astype(np.int64)


def get_max_magnitude(values: Vector) -> int:
    return int(np.abs(values).max())


def make_scale(value: int, exponent: int) -> Scale:
    shift = value.bit_length() - 15
    return Scale(value >> shift, exponent + shift)


def convert_to_fraction(scale: Scale) -> Fraction:
    return scale.mantissa * Fraction(2) ** scale.exponent


def exp2(values: Vector) -> Vector:
    values = np.minimum(values, 31 << 16)
    fraction = (values & 65535) >> 1
    result = 15110 - (fraction * 2565 >> 15)
    for coefficient in (45313, 65536):
        result = coefficient - (fraction * result >> 15)
    return (result << 14) >> (values >> 16)


def normalize(values: Vector, epsilon: int) -> tuple[Vector, Scale]:
    shift = max(get_max_magnitude(values).bit_length() - 23, 0)
    shifted = round_shift(values, shift)
    variance = int(shifted @ shifted) // len(values) + ((epsilon << 24) >> (2 * shift)) + 1
    return shifted, make_scale(2**60 // math.isqrt(variance), -60)


def rotate(values: Vector) -> tuple[Vector, int]:
    shift = max(get_max_magnitude(values).bit_length() - 20, 0)
    rotated = round_shift(values, shift)
    for _ in range(min(len(values).bit_length() - 1, 10)):
        even, odd = rotated[0::2], rotated[1::2]
        rotated = np.concatenate([even + odd, even - odd])
    return rotated, shift


def choose_step(values: Vector, limit: int, significant_bits: int) -> Scale:
    exact = -(-(max(get_max_magnitude(values), 1) << 24) // limit)
    unit = 1 << (exact.bit_length() - significant_bits)
    return make_scale(-(-exact // unit) * unit, -24)


def divide_by_step(values: Vector, step: Scale) -> Vector:
    shift = step.exponent + 7
    aligned = values >> shift if shift >= 0 else values << -shift
    return round_shift(aligned * (2**30 // step.mantissa), 23)


def quantize_input(values: Vector, unit: Scale, limit: int) -> tuple[Vector, Scale]:
    rotated, shift = rotate(values)
    step = choose_step(rotated, limit, 15)
    scale = make_scale(step.mantissa * unit.mantissa, step.exponent + unit.exponent + shift)
    return divide_by_step(rotated, step), scale


def quantize_down_input(values: Vector, limit: int, block_size: int) -> tuple[Vector, Scale]:
    """For version 2."""
    block_count = len(values) // block_size
    if limit > 63 or block_count < 2:
        return quantize_input(values, WIDE_UNIT, limit)
    blocks = [rotate(block) for block in np.split(values, block_size * np.arange(1, block_count))]

    def choose_largest_step(parts: list[tuple[Vector, int]], step_limit: int) -> Scale:
        steps = [(choose_step(rotated, step_limit, 15), shift) for rotated, shift in parts]
        return max((Scale(m, e + shift) for (m, e), shift in steps), key=convert_to_fraction)

    first_step = choose_largest_step(blocks[:1], limit)
    step = make_scale(first_step.mantissa * 137, first_step.exponent - 7)
    if convert_to_fraction(choose_largest_step(blocks, 127)) > convert_to_fraction(step):
        step = choose_largest_step(blocks, limit)
    parts = [
        divide_by_step(rotated, Scale(step.mantissa, step.exponent - shift))
        for rotated, shift in blocks
    ]
    return np.concatenate(parts), Scale(step.mantissa, step.exponent - 32)


def quantize_head(values: Vector, exponent: int) -> tuple[Vector, int]:
    step = choose_step(values, 127, 4)
    code_exponent = step.exponent + exponent + 30
    if code_exponent < 0:
        step, code_exponent = Scale(2**14, step.exponent - code_exponent), 0
    return divide_by_step(values, step), 8 * code_exponent + (step.mantissa >> 11) - 8


def quantize_residual(
    values: Vector, weights: ScaledVector, epsilon: int, limit: int
) -> tuple[Vector, Scale]:
    normalized, scale = normalize(values, epsilon)
    unit = Scale(scale.mantissa, scale.exponent + weights.exponent)
    return quantize_input(normalized * weights.mantissas, unit, limit)


def sine(phases: Vector, fraction_bits: int) -> Vector:
    angles = phases % 2**31
    angles = np.minimum(angles, 2**31 - angles)
    squares = angles * angles >> 30
    result = 85274807 - (squares * 4641343 >> 30)
    for coefficient in (693514909, 1686623270):
        result = coefficient - (squares * result >> 30)
    result = round_shift(angles * result, 60 - fraction_bits)
    return np.where(phases >= 2**31, -result, result)


def turn(frequencies: list[int], distances: Iterable[int], bits: int) -> tuple[Vector, Vector]:
    """Returns cosines and sines, shaped [distance][pair]."""
    phases = np.array([[step * count % 2**64 >> 32 for step in frequencies] for count in distances])
    return sine((phases + 2**30) % 2**32, bits), sine(phases, bits)


def bias_logits(query: Vector, bias: Vector, frequencies: list[int], position: int) -> Vector:
    """Covers the positions from 0 to `position`."""
    (a, b), (c, d) = np.split(query, 2), np.split(bias, 2)
    exponent = len(query).bit_length() - 1 - 22
    real, imaginary = rescale(a * c + b * d, exponent, 26), rescale(a * d - b * c, exponent, 26)
    cosines, sines = turn(frequencies, range(-position, 1, 64), 28)
    block_real = (real * cosines - imaginary * sines) >> 28
    block_imaginary = (real * sines + imaginary * cosines) >> 28
    cosines, sines = turn(frequencies, range(64), 28)
    logits = (block_real @ cosines.T - block_imaginary @ sines.T) >> 28
    return clamp(logits.ravel()[: position + 1], 28)


def rope(head: Vector, frequencies: list[int], position: int) -> Vector:
    (cosines,), (sines,) = turn(frequencies, [position], 16)
    first, second = np.split(head, 2)
    return np.concatenate([first * cosines - second * sines, first * sines + second * cosines])


def gated_unit(gate: Vector, up: Vector, has_gelu: bool) -> Vector:
    arguments = np.abs(gate)
    if has_gelu:
        arguments = np.minimum(arguments, 16 << 16)
        arguments += ((arguments * arguments >> 16) * arguments >> 16) * 141542 >> 24
    powers = exp2(arguments) >> 15
    result = 28744 - (powers * 7332 >> 15)
    for coefficient in (51844, 63045, 65381):
        result = coefficient - (powers * result >> 15)
    result = powers * result >> 15
    sigmoid: Vector = np.where(gate < 0, result, 65536 - result)
    return (gate * sigmoid >> 16) * up
