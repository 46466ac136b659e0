"""A checkpoint of the plain Llama architecture in float32, for texts of thousands of tokens."""

import json
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from safetensors import deserialize

Floats = NDArray[np.float32]

QUERY_CHUNK_LENGTH = 256


class FloatModel:
    def __init__(self, directory: Path) -> None:
        self._config = json.loads((directory / "config.json").read_text())
        if self._config["model_type"] != "llama" or self._config.get("rope_scaling"):
            raise ValueError(f"{directory} must have model_type llama and no rope_scaling")
        self._tensors = {
            name: tensor
            for path in directory.glob("*.safetensors")
            for name, tensor in deserialize(path.read_bytes())  # type: ignore[no-untyped-call]
        }

    def compute_logits(self, tokens: list[int], stride: int) -> Floats:
        """Returns a row for each position that is a multiple of `stride`."""
        hidden = self._read_weight("model.embed_tokens")[tokens]
        for layer in range(self._config["num_hidden_layers"]):
            prefix = f"model.layers.{layer}"
            inputs = self._normalize(hidden, f"{prefix}.input_layernorm")
            heads = [self._project(inputs, f"{prefix}.self_attn.{name}_proj") for name in "qkv"]
            hidden += self._project(self._attend(*heads), f"{prefix}.self_attn.o_proj")
            inputs = self._normalize(hidden, f"{prefix}.post_attention_layernorm")
            gate, up = (self._project(inputs, f"{prefix}.mlp.{n}_proj") for n in ("gate", "up"))
            activations = up * gate * (1 + np.tanh(gate / 2)) / 2
            hidden += self._project(activations, f"{prefix}.mlp.down_proj")
        head_name = "model.embed_tokens" if self._config["tie_word_embeddings"] else "lm_head"
        return self._project(self._normalize(hidden[::stride], "model.norm"), head_name)

    def _read_weight(self, name: str) -> Floats:
        tensor = self._tensors[f"{name}.weight"]
        if tensor["dtype"] == "BF16":
            values = (np.frombuffer(tensor["data"], "<u2").astype("<u4") << 16).view(np.float32)
        else:
            values = np.frombuffer(tensor["data"], {"F16": "<f2", "F32": "<f4"}[tensor["dtype"]])
        return np.asarray(values, np.float32).reshape(*tensor["shape"])

    def _project(self, inputs: Floats, name: str) -> Floats:
        outputs: Floats = inputs @ self._read_weight(name).T
        return outputs

    def _normalize(self, hidden: Floats, name: str) -> Floats:
        variance = np.mean(hidden**2, axis=1, keepdims=True) + self._config["rms_norm_eps"]
        normalized: Floats = hidden / np.sqrt(variance) * self._read_weight(name)
        return normalized

    def _apply_rope(self, heads: Floats) -> Floats:
        _, length, size = heads.shape
        frequencies = self._config["rope_theta"] ** (-np.arange(0, size, 2) / size)
        first, second = np.split(heads, 2, axis=2)
        turned = (first + 1j * second) * np.exp(1j * np.outer(np.arange(length), frequencies))
        return np.concatenate([turned.real, turned.imag], axis=2).astype(np.float32)

    def _attend(self, queries: Floats, keys: Floats, values: Floats) -> Floats:
        head_count, length = self._config["num_attention_heads"], len(queries)
        size = queries.shape[1] // head_count
        queries, keys, values = (
            part.reshape(length, -1, size)
            .swapaxes(0, 1)
            .repeat(head_count * size // part.shape[1], 0)
            for part in (queries, keys, values)
        )
        queries, keys = self._apply_rope(queries / size**0.5), self._apply_rope(keys)
        outputs = []
        for begin in range(0, length, QUERY_CHUNK_LENGTH):
            end = min(begin + QUERY_CHUNK_LENGTH, length)
            scores = queries[:, begin:end] @ keys[:, :end].swapaxes(1, 2)
            scores[:, :, begin:] += np.triu(np.full((end - begin,) * 2, -np.inf, np.float32), 1)
            weights = np.exp(scores - scores.max(axis=2, keepdims=True))
            outputs.append(weights @ values[:, :end] / weights.sum(axis=2, keepdims=True))
        return np.concatenate(outputs, axis=1).swapaxes(0, 1).reshape(length, -1)
