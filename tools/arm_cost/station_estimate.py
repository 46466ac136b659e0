"""Estimates the decode speed of `13b` at 5 bits on 14 Raspberry Pi 5, from its steps' times."""

from dataclasses import dataclass

from benchmark_tool.board import compute_limits, predict_token_rate

LAYER_COUNT = 40.6  # With the LM head.
ROUNDS_PER_LAYER = 4
OWNER_COUNT = 3
CORE_COUNT = 4
SHARD_VALUE_COUNT = 896 * 5120
RICE_VALUE_COUNT = 1 << 17  # Of one iteration of rice_code_benchmark.
INPUT_VALUE_COUNT = 3 * 5120 + 16384  # Of one row and layer.

# These are assumptions, which only a board can confirm.
CACHE_MISS_FACTOR = 1.25  # On every time from the cycle model.
MEMORY_BYTES_PER_S = 11e9
OWNER_NETWORK_S_PER_ROW = 0.2e-3  # The ciphers and the kernel, for one layer.
ROUND_DELAY_S = 0.37e-3  # Wake-ups and the slowest device.

PRODUCT = "kernels_benchmark:Multiply/13b/896x5120/bits:{}/limit:29/inputs:{}"
ATTENTION = "attention_benchmark:MeasureAttention/narrow:1/rows:1/position:{}/MB:0"
STEPS = {
    "data shard, 1 row": PRODUCT.format(5, 1),
    "parity shard, 1 row": PRODUCT.format(8, 1),
    "data shard, 13 rows": PRODUCT.format(5, 13),
    "parity shard, 13 rows": PRODUCT.format(8, 13),
    "input encoding": "rice_code_benchmark:EncodeRice<int8_t>/5120/3",
    "decoding and checks, 8 rows": "coding_benchmark:CollectWeightRounds/13b_shares_8/8",
    "nonlinear steps, 8 rows": "forward_pass_benchmark:MeasureLayer/sequences:8",
    "attention, 930 positions": ATTENTION.format(930),
    "attention, 4000 positions": ATTENTION.format(4000),
}


@dataclass(frozen=True)
class StationEstimate:
    """In tokens/s."""

    limits: dict[str, float]
    serial_rate: float  # If no two resources work at the same time.
    overlapped_rate: float  # As `scripts/benchmark board` combines the limits.


def estimate_station(
    step_times_s: dict[str, float], answer_count: int, position_count: int
) -> StationEstimate:
    """`step_times_s` has the keys of STEPS. `answer_count` is 1 or 25."""
    times_s = {name: CACHE_MISS_FACTOR * time_s for name, time_s in step_times_s.items()}
    batch_size, batch = (1, "1 row") if answer_count == 1 else (13, "13 rows")
    product_s = (times_s[f"data shard, {batch}"] + times_s[f"parity shard, {batch}"]) / 2
    limits = compute_limits(
        [
            *("--preset=13b", "--weight-bits=5", "--boards=14", f"--sessions={answer_count}"),
            f"--multiply-adds-per-second={CORE_COUNT * batch_size * SHARD_VALUE_COUNT / product_s}",
            f"--memory-bytes-per-second={MEMORY_BYTES_PER_S}",
        ]
    )
    row_s = (
        times_s["input encoding"] * INPUT_VALUE_COUNT / RICE_VALUE_COUNT
        + (times_s["decoding and checks, 8 rows"] + times_s["nonlinear steps, 8 rows"]) / 8
        + times_s[f"attention, {position_count} positions"]
        + OWNER_NETWORK_S_PER_ROW
    )
    # One core of each owner is left to its network thread, etcd and the API.
    worker_count = min(answer_count, OWNER_COUNT) * (CORE_COUNT - 1)
    limits["owners"] = worker_count / (LAYER_COUNT * row_s)
    limits["round delays"] = answer_count / (LAYER_COUNT * ROUNDS_PER_LAYER * ROUND_DELAY_S)
    serial_rate = 1 / sum(1 / limit for limit in limits.values())
    return StationEstimate(limits, serial_rate, predict_token_rate(limits))
