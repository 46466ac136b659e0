"""The attention of docs/reference/arithmetic.md, for one KV head.

Shifts by amounts that the page does not bound use Python's integers.
"""

from typing import NamedTuple

import numpy as np

from numpy_reference import operations
from numpy_reference.model_file import Vector
from numpy_reference.operations import WIDE_LIMIT_BITS, round_shift

BLOCK_LENGTH = 64


class Head(NamedTuple):
    values: Vector  # int8
    code: int


class Heads(NamedTuple):
    values: Vector  # [position][channel]
    codes: Vector


class NarrowTile(NamedTuple):
    digits: Vector  # [position][channel]
    scales: Vector
    exponent: int


class NarrowBlock(NamedTuple):
    mean_key: Heads
    keys: NarrowTile
    values: NarrowTile


class WeighedBlock(NamedTuple):
    level: int
    mass: int
    weights: Vector
    values: NarrowTile


def drop_positions(block: NarrowBlock, count: int) -> NarrowBlock:
    """Returns `block` without its first `count` positions."""
    keys, values = (
        NarrowTile(tile.digits[count:], tile.scales[count:], tile.exponent)
        for tile in (block.keys, block.values)
    )
    return NarrowBlock(block.mean_key, keys, values)


def stack_heads(heads: list[Head]) -> Heads:
    return Heads(np.array([head.values for head in heads]), np.array([head.code for head in heads]))


def multiply_fractions(left: Vector, right: Vector | int) -> Vector:
    return round_shift(left * right, 15)


def expand(heads: Heads, top: int) -> Vector:
    codes = heads.codes[:, None]
    return (heads.values * (8 + codes % 8) << 4) >> (top - codes // 8)


def quantize_tile(values: Vector, limit: int, top: int) -> NarrowTile:
    peaks = np.abs(values).max(axis=1)
    shift = 0
    while peaks.max() > (255 * limit) << shift:
        shift += 1
    scales = np.maximum(-(-peaks // (limit << shift)), 1)
    digits = np.minimum(values // (scales[:, None] << shift), limit - 1)
    return NarrowTile(digits, scales, top + shift)


def narrow_block(keys: Heads, values: Heads) -> NarrowBlock:
    key_top, value_top = int(keys.codes.max()) // 8, int(values.codes.max()) // 8
    expanded = expand(keys, key_top)
    mean = stack_heads([Head(*operations.quantize_head(expanded.sum(axis=0), key_top - 29))])
    return NarrowBlock(
        mean,
        quantize_tile(expanded - expand(mean, key_top), 16, key_top),
        quantize_tile(expand(values, value_top), 8, value_top),
    )


def compute_logits(query: Head, keys: Heads) -> Vector:
    products = (keys.values @ query.values) * (8 + query.code % 8) * (8 + keys.codes % 8)
    logits: Vector = products >> np.maximum(28 - query.code // 8 - keys.codes // 8, 0)
    return logits


def weigh_block(query: Head, block: NarrowBlock, bias_logits: Vector | None) -> WeighedBlock:
    keys, mantissa = block.keys, 8 + query.code % 8
    scores = (keys.digits @ query.values + (query.values.sum() >> 1)) * keys.scales
    shift = max(28 - query.code // 8 - keys.exponent, 0)
    logits = compute_logits(query, block.mean_key) + (scores * mantissa >> (shift + 4))
    if bias_logits is None:
        distances = np.minimum((scores.max() - scores) >> shift, 32767)
        distances = multiply_fractions(distances, mantissa << 11)
    else:
        logits = operations.clamp(logits + bias_logits, 28)
        distances = logits.max() - logits
    level = (int(logits.max()) >> 10) + 1
    arguments = np.minimum(distances + (level << 10) - logits.max(), 16383)
    fractions = (arguments & 1023) << 5
    slopes = 22027 - multiply_fractions(fractions, 5680)
    powers = (32767 - multiply_fractions(fractions, slopes)) >> (arguments >> 10)
    weights = multiply_fractions(powers, block.values.scales << 7)
    return WeighedBlock(level, int(powers.sum()), weights, block.values)


def sum_values(logits: Vector, values: Heads, blocks: list[WeighedBlock]) -> Vector:
    """`logits` and `values` are those of the 8-bit positions."""
    peak = int(logits.max())
    level = max([(peak + 1023) >> 10, *(block.level for block in blocks)])
    top = max([int(values.codes.max()) // 8, *(block.values.exponent for block in blocks)])
    powers = operations.exp2(((level << 10 if blocks else peak) - logits) << 6) >> 4
    folded = (powers * (8 + values.codes % 8)) >> (top - values.codes // 8)
    total = int(powers.sum()) + sum((block.mass << 11) >> (level - block.level) for block in blocks)

    gaps = [level - block.level + top - block.values.exponent for block in blocks]
    maxima = [(int(b.weights.max()) << 15) >> gap for b, gap in zip(blocks, gaps, strict=True)]
    largest, bound = np.array(max([folded.max(), *maxima])), int(folded.sum()) + 65 * sum(maxima)
    position_count = len(logits) + BLOCK_LENGTH * len(blocks)
    shift = 0
    while round_shift(largest, shift) > 65535 or (bound >> shift) + position_count > 2**23:
        shift += 1

    sums, narrow_total = round_shift(folded, shift) @ values.values, 0
    for block, gap in zip(blocks, gaps, strict=True):
        exact_shift = gap + shift - 15
        byte_shift = max(exact_shift, int(block.weights.max()).bit_length() - 8, 0)
        if byte_shift <= 15:
            weights = np.minimum(round_shift(block.weights, byte_shift), 255)
            weights <<= byte_shift - exact_shift
            sums, narrow_total = sums + weights @ block.values.digits, narrow_total + weights.sum()
    scale = operations.make_scale(2**60 // total, shift + top - 79)
    products = (sums + (narrow_total >> 1)) * scale.mantissa
    return operations.rescale(products, scale.exponent + 32, WIDE_LIMIT_BITS)


class HeadCache:
    """The keys and values of one KV head of one layer."""

    def __init__(self, is_narrow: bool, window: int) -> None:
        self._window = window
        self._is_narrow = is_narrow
        self._keys: list[Head] = []  # Those of 8 bits.
        self._values: list[Head] = []
        self._blocks: list[NarrowBlock] = []

    def append_position(self, key: Head, value: Head) -> None:
        if self._is_narrow and len(self._keys) == 2 * BLOCK_LENGTH:
            keys, values = self._keys[BLOCK_LENGTH:], self._values[BLOCK_LENGTH:]
            self._blocks.append(narrow_block(stack_heads(keys), stack_heads(values)))
            del self._keys[BLOCK_LENGTH:], self._values[BLOCK_LENGTH:]
        self._keys.append(key)
        self._values.append(value)

    def attend(self, query: Head, bias_logits: Vector | None) -> Vector:
        """For a query at the last position."""
        if self._window != 0:
            return self._attend_to_window(query)
        logits = compute_logits(query, stack_heads(self._keys))
        block_biases: list[Vector | None] = [None] * len(self._blocks)
        if bias_logits is not None:
            narrow = slice(BLOCK_LENGTH, BLOCK_LENGTH * (1 + len(self._blocks)))
            logits = operations.clamp(logits + np.delete(bias_logits, narrow), 28)
            block_biases = list(bias_logits[narrow].reshape(-1, BLOCK_LENGTH))
        blocks = [
            weigh_block(query, *pair) for pair in zip(self._blocks, block_biases, strict=True)
        ]
        return sum_values(logits, stack_heads(self._values), blocks)

    def _attend_to_window(self, query: Head) -> Vector:
        narrow_count = BLOCK_LENGTH * len(self._blocks)
        start = len(self._keys) + narrow_count - self._window
        indexes = [
            index
            for index in range(len(self._keys))
            if index + (0 if index < BLOCK_LENGTH else narrow_count) >= start
        ]
        blocks = [
            weigh_block(query, drop_positions(block, max(start - BLOCK_LENGTH * index, 0)), None)
            for index, block in enumerate(self._blocks, 1)
            if start < BLOCK_LENGTH * (index + 1)
        ]
        logits = compute_logits(query, stack_heads([self._keys[index] for index in indexes]))
        return sum_values(logits, stack_heads([self._values[index] for index in indexes]), blocks)
