"""Reads a model's dimensions, and scales a station's cache memory to its number of layers."""

import argparse
import json
import math
import re
import struct
import sys
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from load_tool.errors import LoadToolError
from load_tool.station import get_binary_path, run_command

LAYER_COUNT_BY_PRESET = {"tiny": 4, "small": 40, "13b": 40}
PLAN_ROUNDING_BYTES = 50_000
# The options that `codedlm up` and `codedlm plan` have in common.
LAYOUT_OPTIONS = ("--boards", "--board-memory-bytes", "--coordinators", "--devices", "-k", "-f")


@dataclass(frozen=True)
class ModelShape:
    layer_count: int
    weight_bits: int
    weight_count: int  # Of the matrices, which is the number of multiply-adds per token.


def read_model_shape(model_directory: Path) -> ModelShape:
    """See docs/reference/model-format.md."""
    with (model_directory / "model.bin").open("rb") as file:
        index_offset, index_size = struct.unpack("<16xQQ", file.read(32))
        file.seek(index_offset)
        config = json.loads(file.read(index_size))["config"]
    attention_size = 2 * (config["head_count"] + config["kv_head_count"]) * config["head_size"]
    feed_forward_size = config.get("feed_forward_total_size") or config["feed_forward_size"]
    layer_size = attention_size + 3 * feed_forward_size
    total_size = config["layer_count"] * layer_size + config["vocabulary_size"]
    return ModelShape(
        config["layer_count"], config["weight_bits"], total_size * config["hidden_size"]
    )


def make_memory_options(
    model_directory: Path, preset: str, up_arguments: Sequence[str]
) -> list[str]:
    """Returns `up` arguments that give each layer as much cache memory as in the whole preset.

    Both budgets come from `codedlm plan` of the version under test.
    """
    parser = argparse.ArgumentParser(add_help=False, allow_abbrev=False)
    for option in LAYOUT_OPTIONS:
        parser.add_argument(option, dest=option)
    layout = {k: v for k, v in vars(parser.parse_known_args(up_arguments)[0]).items() if v}
    if "--boards" not in layout:
        layout.setdefault("--devices", "14")  # The default of `up`, but not of `plan`.
    shape = read_model_shape(model_directory)
    command = [get_binary_path(), "plan", "--sessions", 12, *(w for p in layout.items() for w in p)]
    plan = run_command(*command, "--model", model_directory)
    full_plan = run_command(*command, "--preset", preset, "--weight-bits", shape.weight_bits)

    def scale_memory(total_label: str, cache_label: str, factor: float) -> int:
        fixed_bytes = _parse_bytes(plan, total_label) - _parse_bytes(plan, cache_label)
        return math.ceil(fixed_bytes + factor * _parse_bytes(full_plan, cache_label))

    layer_ratio = shape.layer_count / LAYER_COUNT_BY_PRESET[preset]
    coordinator_bytes = scale_memory("memory of a coordinator", "memory for the cache", layer_ratio)
    # A device's roles rotate with the layers, so its shares are not exactly proportional to them.
    share_bytes, full_share_bytes = (
        _parse_bytes(text, "cache shares on each device") for text in (plan, full_plan)
    )
    share_ratio = (share_bytes + PLAN_ROUNDING_BYTES) / full_share_bytes
    device_bytes = scale_memory("memory of a device", "memory for cache shares", share_ratio)
    print(
        f"memory_bytes {coordinator_bytes / 1e6:.0f}/{device_bytes / 1e6:.0f} MB", file=sys.stderr
    )
    return [
        *("--coordinator-option", f"memory_bytes={coordinator_bytes}"),
        *("--coordinator-option", f"device_memory_bytes={device_bytes}"),
        *("--device-option", f"memory_bytes={device_bytes}"),
    ]


def _parse_bytes(plan: str, label: str) -> float:
    match = re.search(rf"{label} +([\d.]+) MB", plan)
    if match is None:
        raise LoadToolError(f"the output of codedlm plan has no line {label!r}")
    return float(match[1]) * 1e6
