"""The transformer graph of docs/reference/arithmetic.md, one token at a time."""

from pathlib import Path

import numpy as np

from numpy_reference import operations
from numpy_reference.attention import Head, HeadCache
from numpy_reference.model_file import ModelFile, Vector
from numpy_reference.operations import NARROW_LIMIT_BITS, WIDE_LIMIT_BITS, WIDE_UNIT, Scale


class Sequence:
    """One token sequence and its attention cache."""

    def __init__(self, model_directory: Path) -> None:
        self._file = ModelFile(model_directory)
        self._config = self._file.config
        matrix_count = 4 * self._config["layer_count"] + 1
        self._matrices = [self._file.read_matrix(index) for index in range(matrix_count)]
        self._version = self._config.get("arithmetic_version", 1)
        self._input_limits = self._config.get("matrix_input_limits", [127] * matrix_count)
        if self._version >= 2 and self._config["weight_bits"] == 4:
            self._input_limits[3::4] = [55] * self._config["layer_count"]
        embeddings = self._file.read_integers("embeddings", "i1")
        self._embeddings = embeddings.reshape(self._config["vocabulary_size"], -1)
        frequencies = np.frombuffer(self._file.read_section("rope_frequencies"), "<u8")
        tables = frequencies.reshape(self._config.get("rope_table_count", 1), -1).tolist()
        zeros = [0] * self._config["layer_count"]
        self._rope_frequencies: list[list[int]] = [  # By layer.
            tables[index] for index in self._config.get("layer_rope_tables", zeros)
        ]
        self._query_scale_periods = self._config.get("layer_query_scale_periods", zeros)
        is_narrow = self._config.get("has_narrow_cache", False)
        self._caches = {
            (layer, kv_head): HeadCache(is_narrow, window)
            for layer, window in enumerate(self._config.get("layer_attention_windows", zeros))
            for kv_head in range(self._config["kv_head_count"])
        }
        self._position = 0

    def append_token(self, token: int) -> Vector:
        """Returns the logits of the next token."""
        scales = self._file.read_scaled_vector("embedding_scales")
        residual = operations.rescale(
            self._embeddings[token] * scales.mantissas[token], scales.exponent + 32, WIDE_LIMIT_BITS
        )
        layer_count = self._config["layer_count"]
        for layer in range(layer_count):
            qkv = self._project_residual(4 * layer, residual, f"layer.{layer}.attention_norm")
            if self._config["has_qkv_bias"]:
                bias = self._file.read_integers(f"layer.{layer}.qkv_bias", "<i4")
                qkv = operations.clamp(qkv + bias, NARROW_LIMIT_BITS)
            residual = self._add_to_residual(4 * layer + 1, residual, self._attend(layer, qkv))
            norm_name = f"layer.{layer}.feed_forward_norm"
            gate, up = np.split(self._project_residual(4 * layer + 2, residual, norm_name), 2)
            activations = operations.gated_unit(gate, up, self._config.get("has_gelu", False))
            residual = self._add_to_residual(4 * layer + 3, residual, activations)
        self._position += 1
        return self._project_residual(4 * layer_count, residual, "final_norm")

    def _apply_matrix(
        self, index: int, values: Vector, scale: Scale, fraction_bits: int, limit_bits: int
    ) -> Vector:
        row_scales = self._file.read_scaled_vector(f"row_scales.{index}")
        products = (self._matrices[index] @ values) * row_scales.mantissas * scale.mantissa
        exponent = row_scales.exponent + scale.exponent + fraction_bits
        return operations.rescale(products, exponent, limit_bits)

    def _project_residual(self, index: int, residual: Vector, norm_name: str) -> Vector:
        weights = self._file.read_scaled_vector(norm_name)
        values, scale = operations.quantize_residual(
            residual, weights, self._config["norm_epsilon"], self._input_limits[index]
        )
        return self._apply_matrix(index, values, scale, 16, NARROW_LIMIT_BITS)

    def _add_to_residual(self, index: int, residual: Vector, activations: Vector) -> Vector:
        limit = self._input_limits[index]
        if self._version >= 2 and index % 4 == 3:
            block_size = self._config["feed_forward_block_size"]
            values, scale = operations.quantize_down_input(activations, limit, block_size)
        else:
            values, scale = operations.quantize_input(activations, WIDE_UNIT, limit)
        branch = self._apply_matrix(index, values, scale, 32, WIDE_LIMIT_BITS)
        if self._config.get("has_output_norms", False):
            name = "feed_forward" if index % 4 == 3 else "attention"
            weights = self._file.read_scaled_vector(f"layer.{index // 4}.{name}_output_norm")
            normalized, scale = operations.normalize(branch, self._config["norm_epsilon"])
            products = normalized * weights.mantissas * scale.mantissa
            exponent = weights.exponent + scale.exponent + 32
            branch = operations.rescale(products, exponent, WIDE_LIMIT_BITS)
        return operations.clamp(residual + branch, WIDE_LIMIT_BITS)

    def _normalize_head(self, head: Vector, norm_name: str) -> Vector:
        if not self._config["has_qk_norm"]:
            return head
        weights = self._file.read_scaled_vector(norm_name)
        normalized, scale = operations.normalize(head << 16, self._config["norm_epsilon"])
        products = normalized * weights.mantissas * scale.mantissa
        exponent = weights.exponent + scale.exponent + 16
        return operations.rescale(products, exponent, NARROW_LIMIT_BITS)

    def _scale_query(self, layer: int, head: Vector) -> Vector:
        period = self._query_scale_periods[layer]
        if period == 0:
            return head
        scales = self._file.read_scaled_vector(f"layer.{layer}.query_scales")
        products = head * scales.mantissas[self._position // period]
        return operations.rescale(products, scales.exponent, NARROW_LIMIT_BITS)

    def _quantize_query_or_key(self, layer: int, head: Vector) -> Head:
        turned = operations.rope(head, self._rope_frequencies[layer], self._position)
        rotated, shift = operations.rotate(turned)
        return Head(*operations.quantize_head(rotated, shift - 32))

    def _compute_bias_logits(self, layer: int, kv_head: int, query: Vector) -> Vector | None:
        if self._version == 1 or not self._config["has_qkv_bias"]:
            return None
        biases = self._file.read_integers(f"layer.{layer}.separate_key_bias", "<i4")
        bias = biases.reshape(-1, len(query))[kv_head]
        if not bias.any():
            return None
        return operations.bias_logits(query, bias, self._rope_frequencies[layer], self._position)

    def _attend(self, layer: int, qkv: Vector) -> Vector:
        head_count, kv_head_count = self._config["head_count"], self._config["kv_head_count"]
        heads = qkv.reshape(-1, self._config["head_size"])
        queries, keys, values = np.split(heads, [head_count, head_count + kv_head_count])
        outputs = []
        for kv_head, group in enumerate(np.split(queries, kv_head_count)):
            cache = self._caches[layer, kv_head]
            key = self._normalize_head(keys[kv_head], f"layer.{layer}.key_norm")
            value = Head(*operations.quantize_head(values[kv_head], -16))
            cache.append_position(self._quantize_query_or_key(layer, key), value)
            for head in group:
                query = self._normalize_head(head, f"layer.{layer}.query_norm")
                bias_logits = self._compute_bias_logits(layer, kv_head, query)
                quantized = self._quantize_query_or_key(layer, self._scale_query(layer, query))
                outputs.append(cache.attend(quantized, bias_logits))
        return np.concatenate(outputs)
